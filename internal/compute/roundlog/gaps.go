package roundlog

import (
	"github.com/cockroachdb/pebble/v2"
)

// MarkGap records that rounds below number may be missing, because a sync skipped them.
func (l *Log) MarkGap(number uint64) error {
	return l.runOperation(func() error { return l.database.Set(gapTable.encodeKey(number), nil, pebble.NoSync) })
}

// UnmarkGap deletes the record of MarkGap.
func (l *Log) UnmarkGap(number uint64) error {
	return l.runOperation(func() error { return l.database.Delete(gapTable.encodeKey(number), pebble.NoSync) })
}

// ListGaps returns the marked rounds in ascending order.
func (l *Log) ListGaps() (numbers []uint64, err error) {
	err = l.runOperation(func() error {
		return l.scanPrefix([]byte{byte(gapTable)}, func(key, _ []byte) error {
			numbers = append(numbers, decodeLastNumber(key))
			return nil
		})
	})
	return numbers, err
}

// FillGap stores the round below a mark without its write log, and moves the mark to it.
func (l *Log) FillGap(round Round) error {
	return l.runOperation(func() error {
		number := round.Data.Header.Input.Round
		batch, err := l.startRoundBatch(round)
		if err != nil {
			return err
		}
		writeIndex(batch, appendIndexEntries(nil, number, encodeIDPrefixes(round)))
		batch.deleteRecord(gapTable.encodeKey(number + 1))
		batch.setRecord(gapTable.encodeKey(number), nil)
		return batch.commit()
	})
}
