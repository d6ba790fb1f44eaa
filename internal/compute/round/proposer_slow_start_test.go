package round

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var executePattern = regexp.MustCompile(`execute (\S+)`)

// startLargeScenario allows rounds of protocol.MaxBatchTransactions.
func startLargeScenario(t *testing.T, start string) *scenario {
	command, args := parseCommand(t, start)
	s := newScenario(args)
	s.t = t
	s.view.Descriptor = &pb.RuntimeDescriptor{Name: "kv", MaxBatchTransactions: protocol.MaxBatchTransactions, MaxBatchBytes: protocol.MaxBatchBytes}
	require.NoError(t, s.runCommand(command, args))
	s.advanceBy(0)
	return s
}

func (s *scenario) runLine(line string, duration time.Duration) (output string) {
	require.NoError(s.t, s.runCommand(parseCommand(s.t, line)))
	return s.advanceBy(duration)
}

func (s *scenario) addBacklog(prefix string, count int) {
	for index := range count {
		admission := Admission{Transaction: newTransaction(s.t, fmt.Sprint(prefix, index)), HasRole: true}
		require.NoError(s.t, s.machine.AddTransaction(s.now, admission))
	}
}

// listBatchSizes ends each of the node's executions at once, until it proposes no more for want of votes or transactions.
func (s *scenario) listBatchSizes() (sizes []int) {
	for output := s.advanceBy(0); executePattern.MatchString(output); {
		input := executePattern.FindStringSubmatch(output)[1]
		sizes = append(sizes, len(s.decodeBatch(s.proposals[input].Batch)))
		output = s.runLine("result header="+input+":aa", 0)
	}
	return sizes
}

func TestOnlyChallengerProposesItsBacklogBehindASmallRound(t *testing.T) {
	s := startLargeScenario(t, "start node=p2 primary=(p1,p2,p3) backup=(b1,b2)")
	s.runLine("departure from=p1", 0)
	s.addBacklog("a", 4000)
	require.Equal(t, []int{32, 768, 1152, 1728}, s.listBatchSizes())
}

func TestCompetingChallengerProposesOnlySmallRounds(t *testing.T) {
	s := startLargeScenario(t, "start node=p2 primary=(p1,p2,p3) backup=(b1,b2)")
	s.runLine("departure from=p1", liveness.TurnInterval)
	s.addBacklog("a", 1000)
	require.Equal(t, []int{32, 32, 32, 32}, s.listBatchSizes())
}

func TestProposerSplitsABacklogOnlyAtTheStartOfItsTerm(t *testing.T) {
	for termAge, expected := range map[time.Duration][]int{100 * time.Millisecond: {768, 1152}, slowStartDuration: {1920}} {
		s := startLargeScenario(t, "start node=p1 primary=(p1,p2,p3) backup=(b1,b2)")
		s.runLine("elect primary=(p1,p2,p3) backup=(b1,b2)", 0)
		s.runLine("ledger", termAge)
		s.addBacklog("a", 1920)
		require.Equal(t, expected, s.listBatchSizes(), "term_age=%v", termAge)
	}
}

func TestChallengerCallsTheReserveSeatsOnlyToItsSmallRound(t *testing.T) {
	s := startLargeScenario(t, "start node=p2 primary=(p1,p2,p3,p4) backup=(b1,b2) reserve=(r1,r2,r3,r4,r5,r6) margin")
	s.runLine("departure from=p1", 0)
	s.addBacklog("a", 1000)
	require.Contains(t, s.advanceBy(0), "send proposal 2/p2 to=(p1,p3,p4,b1,b2,r1,r2,r3,r4,r5,r6)")
	require.Contains(t, s.runLine("result header=2/p2:aa", 0), "send proposal 3/p2 to=(p1,p3,p4,b1,b2)")
}
