package roundlog

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/protocol"
)

// maxMergedEntries bounds the memory of one step of MergeIndex.
const maxMergedEntries = 1 << 19

func encodeIDPrefixes(round Round) []byte {
	prefixes := make([]byte, 0, len(round.Outcomes)*indexedIDBytes)
	for _, outcome := range round.Outcomes {
		prefixes = append(prefixes, outcome.TransactionId[:indexedIDBytes]...)
	}
	return prefixes
}

// MergeIndex moves the IDs of appended rounds into the index. Until then a lookup scans them, so the
// caller merges every few seconds. Each merge makes compactions rewrite the index's newest segment,
// which is why AppendRound does not write there.
func (l *Log) MergeIndex() error {
	return l.runOperation(func() error {
		for {
			if hasMore, err := l.mergeOldestRounds(); !hasMore || err != nil {
				return err
			}
		}
	})
}

func (l *Log) mergeOldestRounds() (hasMore bool, err error) {
	iterator, err := l.openIterator([]byte{byte(pendingTable)})
	if err != nil {
		return false, err
	}
	var (
		entries   []indexEntry
		lastRound uint64
	)
	for hasMore = iterator.First(); hasMore && len(entries) < maxMergedEntries; hasMore = iterator.Next() {
		lastRound = decodeLastNumber(iterator.Key())
		entries = appendIndexEntries(entries, lastRound, iterator.Value())
	}
	if err := iterator.Close(); err != nil || lastRound == 0 {
		return false, err
	}
	batch := l.database.NewBatchWithSize(len(entries) * indexRecordBytes)
	err = cmp.Or(writeIndex(batch, entries), batch.DeleteRange(pendingTable.encodeKey(0), pendingTable.encodeKey(lastRound+1), nil))
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return hasMore, errors.Join(err, batch.Close())
}

// findPendingRound returns the newest unmerged round below endRound that may hold the ID, or 0.
func (l *Log) findPendingRound(transactionID protocol.Hash, endRound uint64) (number uint64, err error) {
	err = l.runOperation(func() error {
		iterator, err := l.openIterator([]byte{byte(pendingTable)})
		if err != nil {
			return err
		}
		for valid := iterator.SeekLT(pendingTable.encodeKey(endRound)); valid; valid = iterator.Prev() {
			if bytes.Contains(iterator.Value(), transactionID[:indexedIDBytes]) {
				number = decodeLastNumber(iterator.Key())
				break
			}
		}
		return iterator.Close()
	})
	return number, err
}
