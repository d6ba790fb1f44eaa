package round

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// runScenario returns the actions that follow the last command.
func runScenario(t *testing.T, lines ...string) (actions string) {
	_, args := parseCommand(t, lines[0])
	s := newScenario(args)
	s.t = t
	for _, line := range lines {
		command, args := parseCommand(t, line)
		require.NoError(t, s.runCommand(command, args))
		actions = s.advanceBy(args.getDuration(t, "for"))
	}
	return actions
}

func TestSlowExecutionIsCancelledOnceItCannotLeadToAVote(t *testing.T) {
	for events, isCancelled := range map[string]bool{
		"wait":                            false,
		"finalized header=2/p1:bb":        false,
		"elect primary=(p1,p2,p3);ledger": true,
		"unseen-proposal from=p3 parent=1/p1:aa;finalized header=2/p3:cc": true,
	} {
		lines := []string{"start node=p2 primary=(p1,p2,p3)", "proposal from=p1 parent=1/p1:aa batch=(a1)"}
		actions := runScenario(t, append(append(lines, strings.Split(events, ";")...), "wait for=4s")...)
		require.Equal(t, isCancelled, strings.Contains(actions, "cancel 2/p1"), "events=%q actions=%s", events, actions)
	}
}

func TestBatchesShrinkAfterASlowExecution(t *testing.T) {
	for duration, expected := range map[string]string{"1s": "(e1,f1,g1,h1)", "4s": "(e1,f1)"} {
		actions := runScenario(t, "start node=p1 primary=(p1)", "transactions names=(a1,b1,c1,d1)", "wait for="+duration,
			"result header=2/p1:bb", "wait for=100ms", "transactions names=(e1,f1,g1,h1)")
		require.Contains(t, actions, expected)
	}
}

func TestSlowProposerEndsItsBatchesAsSoonAsTheyAreFull(t *testing.T) {
	for executionTime, expectedCount := range map[time.Duration]int{10 * time.Millisecond: 7, 300 * time.Millisecond: 5} {
		start, args := parseCommand(t, "start node=p1 primary=(p1,p2)")
		s := newScenario(args)
		s.t = t
		s.view.Descriptor = &pb.RuntimeDescriptor{Name: "kv", MaxBatchTransactions: 100, MaxBatchBytes: protocol.DefaultBatchBytes}
		require.NoError(t, s.runCommand(start, args))
		require.NoError(t, s.runCommand(parseCommand(t, "transactions names=(L1,L2,L3,L4,L5,L6,L7,L8,L9,L10,L11,L12,L13,L14,L15)")))
		require.Contains(t, s.advanceBy(0), "execute 2/p1 batch=(L1,L2,L3,L4,L5,L6,L7)")
		s.advanceBy(executionTime)
		require.NoError(t, s.runCommand(parseCommand(t, "result header=2/p1:aa")))
		s.advanceBy(0)
		batch := s.proposals["3/p1"].Batch
		require.Len(t, s.decodeBatch(batch), expectedCount)
		require.Greater(t, len(batch), protocol.ComputeFullBatchBytes(s.machine.membership.view.Descriptor))
	}
}
