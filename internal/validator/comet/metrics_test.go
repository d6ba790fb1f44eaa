package comet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/timeline"
)

func TestStepsDivideTheTimeOfAHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := timeline.NewRecorder("chain", "validator-0")
		steps := newStepTimer(nil, recorder)
		steps.endHeight(1)
		startTime := time.Now()
		for index, proposer := range []string{"slow", "fast"} {
			time.Sleep(time.Duration(20-10*index) * time.Second)
			steps.endProposal(proposer)
			time.Sleep(time.Second)
			steps.endSigning()
			time.Sleep(2 * time.Second)
			steps.endPrevotes()
		}
		time.Sleep(5 * time.Second)
		steps.noteMessage()
		time.Sleep(7 * time.Second)
		steps.endHeight(2)
		require.Equal(t, []timeline.Block{{
			Height: 2, Proposer: "slow", RoundCount: 2,
			StartedAt: timeline.NewTimestamp(startTime), CommittedAt: timeline.NewTimestamp(time.Now()),
			Proposal: 30 * time.Second, Sign: 2 * time.Second, Prevotes: 4 * time.Second,
			Precommits: 5 * time.Second, Commit: 7 * time.Second,
		}}, recorder.TakeSnapshot().Blocks)
	})
}
