package roundlog

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/maren-ledger/maren/verify"
)

// History describes the unpruned rounds.
type History struct {
	// FirstRound and its time are 0 in a log without rounds.
	FirstRound   uint64
	OldestUnixMs int64
	// SizeBytes omits the write logs, the batches and the object store. ChangeBytes is the part of it that the application's writes take.
	SizeBytes, ChangeBytes uint64
}

// MeasureHistory reads at most the index of each stream's oldest segment.
func (l *Log) MeasureHistory() (History, error) {
	receipts, err := measureStreams(0, l.receipts, l.backfill)
	history := History{SizeBytes: receipts.sizeBytes, ChangeBytes: receipts.changeBytes}
	if receipts.addBounds(l.archive.getUsage().roundBounds); !receipts.isEmpty() {
		history.FirstRound, history.OldestUnixMs = receipts.FirstRound, receipts.OldestUnixMs
	}
	return history, err
}

// FindOldestStoredTime returns the time of the oldest record, pruned or not, in the files and objects that have a round below endRound.
func (l *Log) FindOldestStoredTime(endRound uint64) (unixMs int64) {
	unixMs = math.MaxInt64
	for _, source := range l.listStreams() {
		for _, held := range source.listSegments() {
			if held.FirstRound < endRound {
				unixMs = min(unixMs, held.OldestUnixMs)
			}
		}
	}
	for _, held := range l.archive.listVolumes() {
		unixMs = min(unixMs, held.remaining.OldestUnixMs)
	}
	return unixMs
}

// SetRewriteInterval bounds the time for which a pruned record stays in its file, to at most MaxRewriteInterval.
func (l *Log) SetRewriteInterval(interval time.Duration) {
	l.directory.rewriteInterval.Store(int64(interval))
}

func (d *directory) getRewriteInterval() time.Duration {
	return min(cmp.Or(time.Duration(d.rewriteInterval.Load()), MaxRewriteInterval), MaxRewriteInterval)
}

// PruneHistory deletes the rounds below durableRound that were finalized before minTimeUnixMs, and then the oldest of
// the others until History.SizeBytes is at most maxBytes. It reports whether maxBytes has deleted any.
func (l *Log) PruneHistory(durableRound uint64, minTimeUnixMs int64, maxBytes uint64) (isCut bool, _ error) {
	if mayPrune, err := l.hasRoundFrom(durableRound); err != nil || !mayPrune {
		return false, err
	}
	expiredEnd, expiredErr := l.findExpiredEnd(durableRound, minTimeUnixMs)
	excessEnd, excessErr := findPruningEnd([]*stream{l.receipts, l.backfill}, durableRound, func(kept usage) bool {
		return kept.sizeBytes <= maxBytes
	})
	if err := cmp.Or(expiredErr, excessErr); err != nil {
		return false, err
	}
	return excessEnd > expiredEnd, l.deleteRounds(max(expiredEnd, excessEnd))
}

// findExpiredEnd counts from each round's block. A round's own time is its proposer's, and precedes that block by a
// whole outage if the round was in flight.
func (l *Log) findExpiredEnd(limit uint64, minTimeUnixMs int64) (endRound uint64, err error) {
	endRound, err = findPruningEnd([]*stream{l.receipts, l.backfill}, limit, func(kept usage) bool { return kept.OldestUnixMs >= minTimeUnixMs })
	if err != nil || endRound == 0 {
		return 0, err
	}
	isExpired := func(distance int) bool {
		number, findErr := l.FindPreviousRound(endRound - uint64(distance))
		_, proof, proofErr := l.GetProof(number)
		err = cmp.Or(err, findErr, IgnoreNotFound(proofErr))
		return proofErr != nil || IsPlaceholder(proof) || verify.GetBlockTime(proof.Block).UnixMilli() < minTimeUnixMs
	}
	distance := 1
	for uint64(distance) < endRound && !isExpired(distance) {
		distance *= 2
	}
	endRound -= uint64(sort.Search(int(min(uint64(distance), endRound)), isExpired))
	return endRound, err
}

// PruneProposals deletes the batches below durableRound that were proposed before minTimeUnixMs. One that was
// abandoned can be much older than the round with its number.
func (l *Log) PruneProposals(durableRound uint64, minTimeUnixMs int64) error {
	streams := []*stream{l.proposals}
	endRound, err := findPruningEnd(streams, durableRound, func(kept usage) bool { return kept.OldestUnixMs >= minTimeUnixMs })
	if err != nil {
		return err
	}
	return l.deleteBelow(endRound, streams)
}
