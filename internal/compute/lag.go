package compute

import (
	"errors"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// stallInterval is the time without an applied round after which a lagging replica finds out why.
	stallInterval = 500 * time.Millisecond
	// minPrunedAnswers keeps a brief outage of the only host that holds a round from starting a sync.
	minPrunedAnswers = 3
	// maxEssentialLagRounds is the greatest lag at which a replica's disk can be needed to recover the
	// tip. A vote is at most 128 rounds above the applied one, and the round log at most 65 below it;
	// that applies once to this replica and once to the one that holds the tip.
	maxEssentialLagRounds = 512
	// maxInitialReplayRounds is the longest history that a new replica replays instead of syncing.
	maxInitialReplayRounds = protocol.MaxFetchRounds
)

// watchLag ends the two kinds of lag that the Machine cannot. If the validators have pruned a
// round's block, it takes the proof from a host. If the hosts have pruned the round, it requests a sync.
func (r *replica) watchLag() {
	fetcher, prunedAnswerCount := newRoundFetcher(r.node, r.runtime), 0
	for previous := r.getStatus(); wait.Sleep(r.ctx, stallInterval) == nil; {
		current := r.getStatus()
		isStalled := current.AppliedRound == previous.AppliedRound && current.AppliedRound < previous.FinalizedRound
		if previous = current; !isStalled || r.isHalted.Load() {
			prunedAnswerCount = 0
		} else if err := r.replayFromHosts(fetcher, current.FinalizedRound); errors.Is(err, errRoundPruned) {
			if prunedAnswerCount++; prunedAnswerCount >= minPrunedAnswers && mayDiscardState(current, len(fetcher.prunedOperators)) {
				r.needsSync.Store(true)
			} else if prunedAnswerCount == minPrunedAnswers {
				r.logger.Warn("checkpoint sync deferred until a quorum of operators has pruned the round",
					"round", current.AppliedRound+1, "operator_count", len(fetcher.prunedOperators), "quorum", current.Quorum)
			}
		}
	}
}

// mayDiscardState reports whether an honest host is known to be past all that the replica holds. A
// sync overwrites the state, so otherwise one liar could destroy every honest copy after a power
// loss that leaves all of them just below the tip.
func mayDiscardState(status round.Status, prunedOperatorCount int) bool {
	return status.AppliedRound == 0 || status.FinalizedRound > status.AppliedRound+maxEssentialLagRounds ||
		status.Quorum > 0 && prunedOperatorCount >= status.Quorum
}

// replayFromHosts feeds the Machine up to lastRound, for as long as it applies what it is given.
func (r *replica) replayFromHosts(fetcher *roundFetcher, lastRound uint64) error {
	for next := r.getTip().round + 1; next <= lastRound; {
		rounds, err := fetcher.fetchRounds(r.ctx, next, lastRound-next+1, false)
		if err != nil {
			return err
		}
		r.recordEvent(func(now time.Time) {
			for _, round := range rounds {
				r.machine.HandleFinalized(now, round.Data.Header, round.Proof)
				err = errors.Join(err, r.machine.HandleMessage(now, r.node.name, &pb.PeerMessage{Kind: &pb.PeerMessage_RoundData{RoundData: round.Data}}))
			}
		})
		if next += uint64(len(rounds)); err != nil || !r.waitUntilApplied(next-1) {
			return err
		}
	}
	return nil
}

func (r *replica) waitUntilApplied(round uint64) (isApplied bool) {
	const pollCount = 50
	for range pollCount {
		if r.getTip().round >= round {
			return true
		}
		_ = wait.Sleep(r.ctx, stallInterval/pollCount)
	}
	return false
}
