package follower

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// backfillAlertDelay is the time without progress after which a pending backfill logs a warning.
	backfillAlertDelay = 10 * time.Second
	// backfillReportInterval is the time between the log records of a backfill.
	backfillReportInterval = 5 * time.Second
	// backfillRetryInterval is the time between the requests for a round that every host has denied.
	backfillRetryInterval = 30 * time.Second
	// archiveRepairInterval replaces that for a complete log with objects, whose damage opens a gap.
	archiveRepairInterval = 5 * time.Second
	backfillPollInterval  = 100 * time.Millisecond
	// backfillSyncBytes keeps a vote's fsync, and the log's own, from queueing behind seconds of backfilled rounds.
	backfillSyncBytes = 16 << 20
)

// gapFiller fetches the receipts of the rounds that a sync skipped, newest first, back to the
// retention limit or, in archive mode, to round 1. It also replaces placeholders with proofs.
//
// No answer proves that a round exists nowhere, so it never gives one up. It only stops keeping the node
// unready for a round once every other host has denied holding it.
type gapFiller struct {
	*Follower
	fetcher      *roundFetcher
	ranges       *rangeFetcher
	reports      rate.Sometimes
	alerts       rate.Sometimes
	roundCount   int
	progressTime time.Time
	// deniedRounds holds the missing rounds that every host has denied since excludedHosts last shrank.
	deniedRounds  map[uint64]bool
	excludedHosts []string
	disk          *state.DiskGuard
	// unsyncedBytes have been stored since the latest start of backgroundSync.
	unsyncedBytes  int
	backgroundSync errgroup.Group
}

// backfillPass is the result of one attempt at every gap and placeholder.
type backfillPass struct {
	// missingRounds holds the newest round of each gap that is still open.
	missingRounds  []uint64
	unprovedRounds []uint64
	// fetchErr is the latest failure that was no denial.
	fetchErr error
}

func (f *Follower) newGapFiller() *gapFiller {
	fetcher := newRoundFetcher(&f.Config)
	return &gapFiller{
		Follower: f, fetcher: fetcher, ranges: newRangeFetcher(fetcher), deniedRounds: map[uint64]bool{},
		reports: rate.Sometimes{Interval: backfillReportInterval},
		alerts:  rate.Sometimes{Interval: alertInterval},
		disk:    state.NewDiskGuard(f.Storage.Directory, f.Logger),
	}
}

func (f *Follower) fillGaps() {
	filler := f.newGapFiller()
	if err := cmp.Or(filler.runUntilClosed(), filler.backgroundSync.Wait()); f.ctx.Err() == nil {
		f.Storage.HandleFailure(err)
	}
}

// runUntilClosed returns an error of the storage or of the replica's context.
func (f *gapFiller) runUntilClosed() error {
	if err := f.salvageDamagedLogs(); err != nil {
		return err
	}
	if err := wait.Until(f.ctx, backfillPollInterval/10, func() (bool, error) { return f.Peers.HasHosts(), nil }); err != nil {
		return err
	}
	f.progressTime = time.Now()
	for backoff := (transport.Backoff{}); ; {
		if err := f.runPass(); err != nil {
			return err
		}
		if !f.backfill.isPending() {
			backoff = transport.Backoff{}
		} else if err := backoff.Wait(f.ctx); err != nil {
			return err
		}
		retryTime := time.Now().Add(f.getRetryInterval())
		f.waitWhileComplete()
		if err := wait.Until(f.ctx, backfillPollInterval, func() (bool, error) {
			f.trackExcludedHosts()
			// The gap below a running sync may close by itself, and its requests would delay the spool.
			return f.syncer.Load() == nil && (f.backfill.isPending() || time.Now().After(retryTime)), nil
		}); err != nil {
			return err
		}
	}
}

func (f *gapFiller) getRetryInterval() time.Duration {
	if f.backfill.hasAllRounds() && f.Storage.Log.GetArchiveStatus().SizeBytes > 0 {
		return archiveRepairInterval
	}
	return backfillRetryInterval
}

// waitWhileComplete keeps the filler of a log without gaps from waking the process.
func (f *gapFiller) waitWhileComplete() {
	if f.backfill.hasAllRounds() {
		ctx, cancel := context.WithTimeout(f.ctx, f.getRetryInterval())
		defer cancel()
		_ = f.backfill.placeholderRound.WaitFor(ctx, f.backfill.checkedRound.Load()+1) // The caller checks the state.
	}
}

// trackExcludedHosts voids the denials once a suspended or convicted host, which gave none, may be asked again.
// A newly registered host voids none, since it holds only what the others have given it.
func (f *gapFiller) trackExcludedHosts() {
	if len(f.deniedRounds) == 0 {
		return
	}
	if slices.ContainsFunc(f.excludedHosts, func(host string) bool { return f.Peers.FindPeer(host) != nil }) {
		clear(f.deniedRounds)
		f.backfill.setState(backfillPending)
	}
}

// listExcludedHosts returns the nodes that offer the runtime but may not be asked.
func (f *gapFiller) listExcludedHosts() (names []string) {
	for name, registered := range f.Ledger.GetRegistry().Nodes {
		if slices.Contains(registered.GetRegistration().GetRuntimes(), f.Runtime) && f.Peers.FindPeer(name) == nil {
			names = append(names, name)
		}
	}
	return names
}

// runPass continues after a gap that it cannot fill, since other hosts may hold the older ones.
func (f *gapFiller) runPass() error {
	placeholderRound := f.backfill.placeholderRound.Load()
	if err := f.getTip().WaitUntilLogged(f.ctx); err != nil {
		return err
	}
	if err := f.Storage.ApplyRetention(); err != nil {
		return err
	}
	f.trackExcludedHosts()
	f.excludedHosts = f.listExcludedHosts()
	// Before the verified tip, the list of hosts may be outdated.
	isHostListCurrent := f.Replica.GetProgress().IsSynced
	previousRoundCount := f.roundCount
	var pass backfillPass
	for lowestMark := uint64(0); ; {
		// Filling a gap can add a mark below it.
		marks, err := f.Storage.Log.ListGaps()
		if err != nil {
			return err
		}
		marks = slices.DeleteFunc(marks, func(mark uint64) bool { return lowestMark > 0 && mark >= lowestMark })
		if len(marks) == 0 {
			break
		}
		if lowestMark, err = f.fillGap(slices.Max(marks), &pass); err != nil {
			return err
		}
	}
	if err := f.replacePlaceholders(&pass); err != nil {
		return err
	}
	if f.roundCount > previousRoundCount {
		if err := f.Storage.Log.Sync(); err != nil {
			return err
		}
	}
	if !isHostListCurrent {
		clear(f.deniedRounds)
	}
	f.publishPass(pass)
	f.backfill.checkedRound.Store(placeholderRound)
	return nil
}

func (f *gapFiller) publishPass(pass backfillPass) {
	rounds := slices.Concat(pass.missingRounds, pass.unprovedRounds)
	slices.Sort(rounds)
	maps.DeleteFunc(f.deniedRounds, func(number uint64, _ bool) bool {
		_, isMissing := slices.BinarySearch(rounds, number)
		return !isMissing
	})
	state := backfillExhausted
	switch {
	case len(rounds) == 0:
		state = backfillComplete
	case slices.ContainsFunc(rounds, func(number uint64) bool { return !f.deniedRounds[number] }):
		state = backfillPending
	case len(pass.missingRounds) > 0 && (f.Storage.IsArchive() || len(f.excludedHosts) > 0):
		state = backfillSuspended
	}
	if state >= backfillExhausted {
		if f.backfill.missingRound.Swap(0) > 0 {
			f.Logger.Info("receipt backfill complete", "round_count", f.roundCount)
		}
	} else {
		f.backfill.missingRound.Store(slices.Max(rounds))
	}
	if state == backfillSuspended && f.backfill.getState() != backfillSuspended {
		f.Logger.Warn("receipt backfill suspended until a host has the round", "round", slices.Max(pass.missingRounds))
	}
	if state != backfillPending {
		f.progressTime = time.Now()
	} else if pass.fetchErr != nil && time.Since(f.progressTime) >= backfillAlertDelay {
		f.alerts.Do(func() { f.Logger.Warn("receipt backfill waits for hosts that do not answer", "error", pass.fetchErr) })
	}
	f.backfill.setState(state)
}

// fillGap returns the mark at which it has stopped.
func (f *gapFiller) fillGap(mark uint64, pass *backfillPass) (uint64, error) {
	defer f.ranges.stop()
	if err := f.fetcher.changes.loadFromState(f.Storage.State); err != nil {
		return mark, err
	}
	for {
		header, proof, err := f.findOpenGap(mark)
		if errors.Is(err, roundlog.ErrArchiveUnavailable) {
			// The node's readiness must not depend on the object store, so this counts as a denial until the next pass.
			f.deniedRounds[mark-1] = true
			pass.missingRounds = append(pass.missingRounds, mark-1)
			return mark, nil
		}
		if header == nil || err != nil {
			return mark, err
		}
		previousRound, err := f.Storage.Log.FindPreviousRound(mark)
		if err != nil {
			return mark, err
		}
		if !f.deniedRounds[mark-1] {
			f.backfill.missingRound.CompareAndSwap(0, mark-1)
		}
		if err := f.disk.WaitForSpace(f.ctx); err != nil {
			return mark, err
		}
		var rounds []roundlog.Round
		var parent *pb.RoundHeader
		hasChild := header.Input.Round == mark
		if hasChild {
			if rounds = f.ranges.takeRounds(f.ctx, mark-1, previousRound); rounds == nil {
				rounds, parent, err = f.fetcher.fetchParents(f.ctx, header, proof.Block)
			}
		}
		if !hasChild || errors.Is(err, errRoundAbsent) {
			rounds, err = f.fetcher.fetchRoundBelowGap(f.ctx, mark-1, func(input *pb.RoundInput) bool {
				return input.Round > previousRound && f.isRetained(input) && !f.Storage.Log.IsPruned(input.Round)
			})
		}
		if err != nil && !errors.Is(err, errRoundAbsent) && parent == nil {
			parent = f.fetchProvedHeader(mark - 1)
		}
		if err != nil && parent != nil && !f.isRetained(parent.Input) {
			return mark, f.Storage.Log.SaveBoundaryHeader(parent)
		}
		if err != nil {
			f.recordFailure(mark-1, err, pass)
			pass.missingRounds = append(pass.missingRounds, mark-1)
			return mark, f.ctx.Err()
		}
		for _, round := range rounds {
			input := round.Data.Header.Input
			if input.Round <= previousRound {
				break
			}
			if err := f.storeRound(round); err != nil {
				return mark, err
			}
			if input.Round == mark-1 {
				mark--
			}
			if !f.isRetained(input) || f.Storage.Log.IsPruned(input.Round) {
				break
			}
		}
	}
}

// findOpenGap returns the round at mark, if the one below it is missing and may be within the retention.
// Until the marked round is stored, it returns the missing one if the log has its state proof.
// It deletes the mark only if that round is stored, or if the marked one is pruned.
func (f *gapFiller) findOpenGap(mark uint64) (*pb.RoundHeader, *pb.RoundProof, error) {
	log := f.Storage.Log
	firstRound, err := log.GetFirstRound()
	if roundlog.IgnoreNotFound(err) != nil {
		return nil, nil, err
	}
	if hasParent, err := log.HasRound(mark - 1); hasParent || mark == 1 || mark < firstRound || log.IsPruned(mark) {
		return nil, nil, log.UnmarkGap(mark)
	} else if err != nil {
		return nil, nil, err
	}
	// A sync marks its first round before it stores it.
	marked, err := log.GetEncodedOutcomes(mark)
	header, proof := marked.Data.GetHeader(), marked.Proof
	if errors.Is(err, roundlog.ErrNotFound) {
		header, proof, err = log.GetStateProof(mark - 1)
	}
	if err != nil || !f.isRetained(header.Input) {
		return nil, nil, roundlog.IgnoreNotFound(err)
	}
	if parent, err := log.GetBoundaryHeader(mark - 1); roundlog.IgnoreNotFound(err) != nil || err == nil && !f.isRetained(parent.Input) {
		return nil, nil, err
	}
	sizeBytes, err := log.EstimateRoundBytes(mark)
	maxBytes, limitErr := f.Storage.GetMaxRoundBytes()
	if err := cmp.Or(roundlog.IgnoreNotFound(err), limitErr); err != nil || sizeBytes > maxBytes {
		return nil, nil, err
	}
	return header, proof, nil
}

func (f *Follower) isRetained(input *pb.RoundInput) bool {
	return input.TimeUnixMs >= f.Storage.GetRetentionStart()
}

// fetchProvedHeader asks the validators for a missing round, whose time its child does not show. It
// returns nil if they give no proof.
func (f *gapFiller) fetchProvedHeader(number uint64) *pb.RoundHeader {
	ctx, cancel := context.WithTimeout(f.ctx, maxRoundFetchTimeout)
	defer cancel()
	proven, err := f.Ledger.FetchRounds(ctx, f.Runtime, number, 1)
	if err != nil {
		return nil
	}
	return proven[0].Header
}

func (f *gapFiller) storeRound(round roundlog.Round) error {
	number := round.Data.Header.Input.Round
	f.backfill.setState(backfillPending)
	f.backfill.missingRound.Store(max(number-1, 1))
	f.reports.Do(func() { f.Logger.Info("backfilling receipts", "round", number) })
	f.progressTime = time.Now()
	f.roundCount++
	// A denial of the round says nothing about its proof, which the validators may hold.
	delete(f.deniedRounds, number)
	if f.unsyncedBytes += round.CountDataBytes(); f.unsyncedBytes >= backfillSyncBytes {
		if err := f.backgroundSync.Wait(); err != nil {
			return err
		}
		f.unsyncedBytes = 0
		f.backgroundSync.Go(f.Storage.Log.SyncBackfill)
	}
	return f.Storage.Log.FillGap(round)
}

func (f *gapFiller) recordFailure(number uint64, err error, pass *backfillPass) {
	if errors.Is(err, errRoundAbsent) {
		f.deniedRounds[number] = true
	} else {
		pass.fetchErr = err
	}
}

// replacePlaceholders ends at the first request that a node leaves unanswered, since each further one could
// take a whole timeout. The random order lets later passes reach the other rounds.
func (f *gapFiller) replacePlaceholders(pass *backfillPass) error {
	numbers, err := f.Storage.Log.ListPlaceholders()
	if err != nil {
		return err
	}
	for _, index := range rand.Perm(len(numbers)) {
		round, err := f.Storage.Log.GetOutcomes(numbers[index])
		if errors.Is(err, roundlog.ErrNotFound) || errors.Is(err, roundlog.ErrArchiveUnavailable) {
			continue
		} else if err != nil {
			return err
		}
		if round.Proof, err = f.fetchProof(numbers[index]); err != nil {
			if f.recordFailure(numbers[index], err, pass); errors.Is(err, errRoundAbsent) {
				continue
			}
			break
		}
		if err := f.storeRound(round); err != nil {
			return err
		}
	}
	pass.unprovedRounds, err = f.Storage.Log.ListPlaceholders()
	return err
}

// fetchProof returns errRoundAbsent only if the validators lack the proof too.
func (f *gapFiller) fetchProof(number uint64) (*pb.RoundProof, error) {
	stored, hostErr := f.fetcher.fetchRounds(f.ctx, number, 1, true)
	if hostErr == nil {
		return stored[0].Proof, nil
	}
	ctx, cancel := context.WithTimeout(f.ctx, maxRoundFetchTimeout)
	defer cancel()
	proven, err := f.Ledger.FetchRounds(ctx, f.Runtime, number, 1)
	switch {
	case err == nil:
		return proven[0].Proof, nil
	case errors.Is(err, ledgerclient.ErrRoundUnavailable):
		return nil, hostErr
	}
	return nil, err
}
