package compute

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// stallInterval is the time without an applied round after which a lagging replica finds out why.
	stallInterval = 500 * time.Millisecond
	// minFailedFetches keeps a brief outage of the only host that holds a round from starting a sync.
	minFailedFetches = 3
	// maxFailedFetchTime replaces minFailedFetches if the fetches end in timeouts, which double.
	maxFailedFetchTime = minFailedFetches * minRoundFetchTimeout
	// maxInitialReplayRounds is the longest history that a new replica replays instead of syncing.
	maxInitialReplayRounds = protocol.MaxFetchRounds
	// alertInterval is the time between the log records of a condition that needs an operator.
	alertInterval = time.Minute
)

var errRoundNotApplied = errors.New("the round is finalized, but its batch or write log is unavailable or fails")

// lagWatcher ends the kinds of lag that the Machine cannot. If the validators have pruned a round's
// block, it takes the proof from a host, or else derives the header from the ledger's tip. If the hosts
// have pruned the round, it starts a sync. The replica keeps its state and goes on trying meanwhile, so
// a false answer costs only a download.
type lagWatcher struct {
	*replica
	fetcher          *roundFetcher
	previous         round.Status
	failedFetchCount int
	alerts           rate.Sometimes
	headerRecoveries rate.Sometimes
	// Both are false once the directory is known to hold only the state and the round log.
	hasObsoleteCopies, hasDamagedLogs bool
}

func (r *replica) watchLag() {
	w := &lagWatcher{
		replica: r, fetcher: newRoundFetcher(r.peers), previous: r.getStatus(), hasObsoleteCopies: true, hasDamagedLogs: true,
		alerts:           rate.Sometimes{Interval: alertInterval},
		headerRecoveries: rate.Sometimes{Interval: headerRecoveryInterval},
	}
	defer r.stopSync()
	for wait.Sleep(r.ctx, stallInterval) == nil && !r.needsReopening() {
		current := r.getStatus()
		r.storage.handleFailure(w.checkProgress(current))
		w.previous = current
	}
}

// needsFirstCheckpoint reports whether the replica has no state and the history is too long to
// replay. It requires the lock.
func (r *replica) needsFirstCheckpoint() bool {
	return r.tip.round == 0 && r.ledgerTip.getRound() > maxInitialReplayRounds && !r.node.directory.Config.Compute.Audit
}

func (w *lagWatcher) checkProgress(current round.Status) error {
	w.mutex.Lock()
	needsFirstCheckpoint := w.needsFirstCheckpoint()
	w.mutex.Unlock()
	isBehind := current.AppliedRound < w.previous.FinalizedRound
	switch {
	case w.isHalted.Load():
	case needsFirstCheckpoint:
		w.startSync()
	case isBehind && current.AppliedRound == w.previous.AppliedRound:
		w.resolveStall(current)
	default:
		w.failedFetchCount = 0
		if !isBehind && current.Synced {
			return w.finishCatchUp()
		}
	}
	return nil
}

// finishCatchUp ends a sync that the replica no longer needs, and deletes the copies that are replaced.
func (w *lagWatcher) finishCatchUp() error {
	if err := w.requestProvableRound(); err != nil {
		w.logger.Debug("empty round not requested", "error", err)
	}
	if w.syncer.Load() != nil {
		w.stopSync()
		w.logger.Info("checkpoint sync cancelled, since the state has caught up")
		w.hasObsoleteCopies = true
		// The replica serves again.
		w.recordEvent(func(time.Time) {})
	}
	// A sync that has just ended needs its copy.
	if w.needsReopening() {
		return nil
	}
	if w.hasDamagedLogs && w.backfill.hasAllRounds() {
		w.hasDamagedLogs = false
		if err := w.storage.directory.DeleteDamagedLogs(); err != nil {
			return err
		}
	}
	if !w.hasObsoleteCopies {
		return nil
	}
	w.hasObsoleteCopies = false
	return w.storage.directory.DeleteObsoleteCopies()
}

func (w *lagWatcher) resolveStall(status round.Status) {
	nextRound := status.AppliedRound + 1
	if previous := w.stall.Load(); previous == nil || previous.appliedRound != status.AppliedRound {
		w.stall.Store(&stall{appliedRound: status.AppliedRound, startTime: time.Now()})
	}
	w.readOwnRounds(nextRound, status.FinalizedRound-status.AppliedRound)
	err := w.replayFromHosts(status.FinalizedRound)
	if err == nil || w.getTip().round >= nextRound {
		w.failedFetchCount = 0
		return
	}
	w.failedFetchCount++
	if w.failedFetchCount < minFailedFetches && time.Since(w.stall.Load().startTime) < maxFailedFetchTime {
		return
	}
	w.headerRecoveries.Do(func() {
		if err := w.recoverHeaders(); err != nil {
			w.logger.Debug("round headers not recovered", "error", err)
		}
	})
	if w.getTip().round >= nextRound {
		return
	}
	switch {
	case w.node.directory.Config.Compute.Audit && w.engines.IsLoadingUrgentCode():
		w.alerts.Do(func() { w.logger.Warn("audit waits for a module to be fetched or compiled", "round", nextRound) })
	case w.node.directory.Config.Compute.Audit:
		w.alerts.Do(func() {
			w.logger.Error("audit cannot continue; start once with compute.audit = false to skip the missing rounds",
				"round", nextRound, "error", err)
		})
	case errors.Is(err, errRoundPruned):
		w.startSync()
	default:
		w.alerts.Do(func() { w.logger.Warn("finalized round not applied", "round", nextRound, "error", err) })
	}
}

// readOwnRounds passes the node's saved proposals to its Machine. After a crash of all voters, they may
// be the only reachable copies.
func (w *lagWatcher) readOwnRounds(firstRound, roundCount uint64) {
	request := &pb.RoundsRequest{FirstRound: firstRound, RoundCount: uint32(min(roundCount, protocol.MaxFetchRounds))}
	w.serveRounds(round.ServeRounds{To: w.node.name, Request: request})
}

// replayFromHosts feeds the Machine up to lastRound, for as long as it applies what it is given.
func (w *lagWatcher) replayFromHosts(lastRound uint64) error {
	for next := w.getTip().round + 1; next <= lastRound; {
		rounds, err := w.fetcher.fetchRounds(w.ctx, next, lastRound-next+1, false)
		if err != nil {
			return err
		}
		w.recordEvent(func(now time.Time) {
			for _, round := range rounds {
				w.handleFinalized(now, round.Data.Header, round.Proof)
			}
		})
		for _, round := range rounds {
			w.handlePeerMessage(w.node.name, &pb.PeerMessage{Kind: &pb.PeerMessage_RoundData{RoundData: round.Data}})
		}
		next += uint64(len(rounds))
		if err := w.waitUntilApplied(next - 1); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) waitUntilApplied(round uint64) error {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeoutCause(r.ctx, stallInterval, errRoundNotApplied)
	defer cancel()
	return wait.Until(ctx, pollInterval, func() (bool, error) { return r.getTip().round >= round, nil })
}
