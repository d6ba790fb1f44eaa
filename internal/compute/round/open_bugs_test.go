package round

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

// The proposer finalizes one transaction of another account without a role every two seconds.
func TestOpenBugProposerCensorsAnAccountWithoutARole(t *testing.T) {
	s, _ := startScenario(t, "b1")
	require.NoError(t, s.machine.AddTransaction(s.now, Admission{Transaction: newTransaction(t, "x1"), Overdue: true}))
	violation := errors.New("the proposer has omitted an alert for 40 s and is not replaced")
	input := "1/p1"
	for index := 0; index < 20 && violation != nil; index++ {
		s.advanceBy(2 * time.Second)
		name := fmt.Sprint("y", index)
		_, args := parseCommand(t, "proposal from=p1 parent="+input+":aa batch="+name)
		input = s.nameProposal(s.buildProposal(args))
		s.runLines("proposal from=p1 input=" + input)
		s.machine.HandleResult(s.now, Result{
			State: s.jobs[input], Data: s.buildData(input + ":aa"),
			Unprivileged: map[protocol.PublicKey]bool{newTransaction(t, name).Account: true},
		})
		require.NoError(t, s.runCommand(parseCommand(t, "finalized header="+input+":aa")))
		s.machine.Advance(s.now)
		require.EqualValues(t, index+2, s.machine.Status().AppliedRound)
		if s.machine.leadership.detector.State() == liveness.StateReplacing {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "K14", "is not replaced", violation)
}

func TestOpenBugProposerDelaysAlertsBeyondTheRetransmissionBudget(t *testing.T) {
	s := startWithLargeAlerts(t)
	finalizeBatch := s.newSlowProposer(t)
	finalizeBatch(formatFullBatch("L11"))
	finalizeBatch("(L12,L13)")
	var violation error
	if state := s.machine.leadership.detector.State(); state != liveness.StateReplacing {
		violation = fmt.Errorf("the proposer has omitted an alert for over timeout=%v, and is not replaced: state=%v", liveness.ProgressTimeout, state)
	}
	knownbug.ExpectFailure(t, "K14", "is not replaced", violation)
}
