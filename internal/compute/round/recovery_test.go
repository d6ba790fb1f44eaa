package round

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	"github.com/maren-ledger/maren/protocol"
)

// beginScenario runs a start command.
func beginScenario(t *testing.T, line string) *scenario {
	_, args := parseCommand(t, line)
	s := newScenario(args)
	s.t = t
	s.runLines(line)
	return s
}

// runLines returns the actions that follow all of the commands.
func (s *scenario) runLines(lines ...string) string {
	var actions strings.Builder
	for _, line := range lines {
		command, args := parseCommand(s.t, line)
		require.NoError(s.t, s.runCommand(command, args))
		actions.WriteString(s.advanceBy(args.getDuration(s.t, "for")))
	}
	return actions.String()
}

func TestStateDerivedFromAnAbandonedRoundIsNeverFinalized(t *testing.T) {
	const pause, result = "pause time=21s", "result header=3/p1:bb"
	for name, lines := range map[string][]string{
		"executed":  {result, pause},
		"certified": {result, "vote from=(p1,p3) header=3/p1:bb", pause},
		"running":   {pause, result},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginScenario(t, "start node=p2 primary=(p1,p2,p3)")
			s.runLines("proposal from=p1 parent=1/p1:aa", "result header=2/p1:aa for=10s", "proposal from=p1 parent=2/p1:aa")
			require.Contains(t, s.runLines(lines...), "discard 2/p1:aa")
			s.runLines("finalized header=2/p1:aa", "finalized header=3/p1:bb", "data from=p1 header=2/p1:aa")
			actions := s.runLines("result header=2/p1:aa")
			require.Contains(t, actions, "finalize 2/p1:aa")
			require.NotContains(t, actions, "finalize 3/p1:bb")
			require.Contains(t, actions, "replay 3/p1:bb")
			require.Contains(t, s.runLines(result), "finalize 3/p1:bb")
		})
	}
}

func TestLeaderRetriesATransactionPromptlyThroughoutAnOutage(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, node := range []string{"p1", "p2"} {
		s := beginScenario(t, "start primary=(p1,p2) backup=(b1) node="+node)
		actions := s.runLines("transactions names=(a1)")
		offeredAt := s.now
		for end := s.now.Add(55 * time.Second); s.now.Before(end); actions = s.advanceBy(step) {
			for line := range strings.Lines(actions) {
				if _, execution, found := strings.Cut(line, "execute "); found {
					s.runLines("result header=" + strings.Fields(execution)[0] + ":aa")
				}
			}
			if head := s.machine.window.findHead(s.machine.window.branch); head.header.Output.OutcomeCount > 0 {
				offeredAt = s.now
			}
			require.Less(t, s.now.Sub(offeredAt), s.machine.Tuning.RefusalTimeout+time.Second, "node=%s", node)
		}
	}
}

func TestQuarantineGrowsIfOtherRoundsReachAQuorum(t *testing.T) {
	s := beginScenario(t, "start node=p1 primary=(p1,p2)")
	s.runLines("transactions names=(a1)", "result header=2/p1:aa for=5s", "transactions names=(b1)",
		"result header=2/p1':aa", "vote from=p2 header=2/p1':aa", "finalized header=2/p1':aa")
	require.Contains(t, s.runLines("wait for=5s"), "+5s execute 3/p1 batch=(a1)")
	s.runLines("result header=3/p1:aa for=5s", "transactions names=(b2)",
		"result header=3/p1':aa", "vote from=p2 header=3/p1':aa", "finalized header=3/p1':aa")
	require.Contains(t, s.runLines("wait for=20s"), "+20s execute 4/p1 batch=(a1)")
}

func TestDepartureMakesNoRoundInAnIdleRuntime(t *testing.T) {
	for _, node := range []string{"p2", "p3", "b1"} {
		s := beginScenario(t, "start primary=(p1,p2,p3) backup=(b1,b2) node="+node)
		require.Empty(t, s.runLines("departure from=p1 for=10s", "elect primary=(p1,p2,p3) backup=(b1,b2)", "ledger for=40s"), "node=%s", node)
	}
}

func TestDepartingProposerWaitsOnlyForItsTransactions(t *testing.T) {
	s := beginScenario(t, "start node=p1 primary=(p1,p2,p3) backup=(b1,b2)")
	s.runLines("depart")
	require.False(t, s.machine.Status().Resigning)
	require.Contains(t, s.runLines("transactions names=(a1)"), "send transactions (a1) overdue=false to=(p2)")
	require.True(t, s.machine.Status().Resigning)
}

func TestTransactionInACertifiedRoundIsStillAlerted(t *testing.T) {
	s, _ := startScenario(t, "f1")
	s.runLines("transactions names=(a1)", "commitment from=p1 header=2/p1:aa signers=(p1,p2)", "data from=p2 header=2/p1:aa", "result header=2/p1:aa")
	require.Contains(t, s.runLines("wait for=1s"), "send transactions (a1) overdue=true to=(p1,p2,b1)")
}

func TestAlertsOfOneAccountCannotFillThePoolOfASeat(t *testing.T) {
	const limit = 64
	s, _ := startScenario(t, "b1")
	s.machine.pool = txpool.New(txpool.Usage{Count: limit, Bytes: protocol.MaxBatchBytes})
	s.advanceBy(0)
	for index := range 2 * limit {
		_ = s.machine.AddTransaction(s.now, Admission{Transaction: newTransaction(t, fmt.Sprint("a", index)), HasRole: true, Overdue: true})
	}
	require.Equal(t, limit/2, s.machine.pool.Usage().Count)
	s.runLines("transactions names=(b1)")
}
