package roundlog

import (
	"cmp"
	"errors"
	"sort"
	"syscall"
)

// GetFirstRound returns the oldest round whose outcomes are stored.
func (l *Log) GetFirstRound() (uint64, error) {
	stored, err := measureStreams(0, l.receipts, l.backfill)
	if stored.addBounds(l.archive.getUsage().roundBounds); err == nil && stored.isEmpty() {
		return 0, ErrNotFound
	}
	return stored.FirstRound, err
}

// EstimateRoundBytes returns the disk space of the rounds from firstRound on, without their write logs
// and proposals.
func (l *Log) EstimateRoundBytes(firstRound uint64) (uint64, error) {
	stored, err := measureStreams(firstRound, l.receipts, l.backfill)
	return stored.sizeBytes, err
}

// PruneWriteLogs deletes the oldest write logs and proposals, until those below durableRound take at
// most maxBytes of the disk.
func (l *Log) PruneWriteLogs(durableRound, maxBytes uint64) error {
	return l.pruneWriteLogs(durableRound, maxBytes)
}

// PruneSplitWriteLogs is PruneWriteLogs from engine version 4 on. It also counts the receipts of the same rounds,
// which hold the application's writes, so that maxBytes still bounds what a peer replays.
func (l *Log) PruneSplitWriteLogs(durableRound, maxBytes uint64) error {
	return l.pruneWriteLogs(durableRound, maxBytes, l.receipts)
}

func (l *Log) pruneWriteLogs(durableRound, maxBytes uint64, alsoCounted ...*stream) error {
	streams := []*stream{l.writeLogs, l.proposals}
	needed, err := measureStreams(durableRound, append(alsoCounted, streams...)...)
	if err != nil {
		return err
	}
	var countErr error
	endRound, err := findPruningEnd(streams, durableRound, func(kept usage) bool {
		counted, err := measureStreams(kept.FirstRound, alsoCounted...)
		countErr = cmp.Or(countErr, err)
		sizeBytes := kept.sizeBytes + counted.sizeBytes
		return sizeBytes-min(sizeBytes, needed.sizeBytes) <= maxBytes
	})
	if err := cmp.Or(err, countErr); err != nil {
		return err
	}
	return l.deleteBelow(endRound, streams)
}

// DeleteWriteLogs frees the segments that hold only write logs of the rounds in [firstRound, endRound).
func (l *Log) DeleteWriteLogs(firstRound, endRound uint64) error {
	l.recent.removeRounds(firstRound, endRound)
	l.writeLogs.pruneMutex.Lock()
	defer l.writeLogs.pruneMutex.Unlock()
	return l.writeLogs.deleteSegments(firstRound, endRound)
}

// PruneRounds deletes the rounds below durableRound whose time is before minTimeUnixMs, and then the
// oldest of the others until maxBytes remain, as EstimateRoundBytes counts them.
func (l *Log) PruneRounds(durableRound uint64, minTimeUnixMs int64, maxBytes uint64) error {
	if mayPrune, err := l.hasRoundFrom(durableRound); err != nil || !mayPrune {
		return err
	}
	endRound, err := findPruningEnd([]*stream{l.receipts, l.backfill}, durableRound, func(kept usage) bool {
		return kept.OldestUnixMs >= minTimeUnixMs && kept.sizeBytes <= maxBytes
	})
	if err != nil {
		return err
	}
	return l.deleteRounds(endRound)
}

// hasRoundFrom is false for a log with only its state proof, which keeps its rounds until it has a later one.
func (l *Log) hasRoundFrom(durableRound uint64) (bool, error) {
	needed, err := measureStreams(durableRound, l.receipts, l.backfill)
	return !needed.isEmpty(), err
}

func (l *Log) deleteRounds(endRound uint64) error {
	if endRound > 0 {
		newestPruned, _, err := l.GetProof(endRound - 1)
		if err == nil {
			err = l.SaveBoundaryHeader(newestPruned)
		}
		// A full disk must still be pruned.
		if IgnoreNotFound(err) != nil && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return l.deleteBelow(endRound, l.listStreams())
}

// findPruningEnd returns the lowest round, at most limit, from which on the records may be kept.
func findPruningEnd(streams []*stream, limit uint64, mayKeep func(usage) bool) (uint64, error) {
	stored, err := measureStreams(0, streams...)
	if err != nil || stored.FirstRound >= limit || mayKeep(stored) {
		return 0, err
	}
	isEnd := func(offset int) bool {
		kept, measureErr := measureStreams(stored.FirstRound+uint64(offset), streams...)
		err = cmp.Or(err, measureErr)
		return err != nil || mayKeep(kept)
	}
	// The end is normally in the oldest segment. Doubling finds it without reading the index of any other.
	maxCount := int(limit - stored.FirstRound)
	count := 1
	for count < maxCount && !isEnd(count) {
		count *= 2
	}
	count = sort.Search(min(count, maxCount), isEnd)
	return stored.FirstRound + uint64(count), err
}

func (l *Log) deleteBelow(endRound uint64, streams []*stream) error {
	l.recent.removeRounds(0, endRound)
	for _, pruned := range streams {
		if err := pruned.deleteBelow(endRound); err != nil {
			return err
		}
	}
	return nil
}
