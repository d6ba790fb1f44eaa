package pebblelog

import (
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// DeleteIndex durably deletes the index of transaction IDs.
func (l *Log) DeleteIndex() error {
	// No table lies between the two.
	return l.exciseRange([]byte{byte(indexTable)}, []byte{byte(pendingTable) + 1})
}

// DeleteProposals durably deletes the proposals below endRound.
func (l *Log) DeleteProposals(endRound uint64) error { return l.deleteBelow(endRound, proposalTable) }

// DeleteRounds durably deletes the rounds below endRound, which the log must hold. The commitments go first, so
// an interruption leaves no round that seems to lack a part, and the next call deletes the rest.
func (l *Log) DeleteRounds(endRound uint64) error {
	// The heights of proofs ascend with the rounds, but a placeholder has a later block than its round.
	lowestHeight := uint64(math.MaxUint64)
	if err := l.scanTable(commitmentTable, endRound, math.MaxUint64, func(_ uint64, value []byte) error {
		stored, err := decodeCommitment(value)
		if lowestHeight = min(lowestHeight, stored.height); err == nil && !isPlaceholder(stored.commitment) {
			return errStopScan
		}
		return err
	}); err != nil {
		return err
	}
	if err := l.deleteBelow(endRound, commitmentTable, outcomeTable, writeLogTable); err != nil {
		return err
	}
	return l.deleteBelow(lowestHeight, blockTable)
}

func (l *Log) deleteBelow(endNumber uint64, tables ...table) error {
	for _, source := range tables {
		if err := l.exciseRange([]byte{byte(source)}, source.encodeKey(endNumber)); err != nil {
			return err
		}
	}
	return nil
}

// exciseRange writes only to the MANIFEST. Pebble then removes each file that has no record left.
func (l *Log) exciseRange(start, end []byte) error {
	// Pebble v2.1 takes a failed read of the record next to a bound for the end of its file, and drops the rest
	// of that file (determineRightTableBounds ignores the iterator's error). These seeks make the same reads first.
	iterator, err := l.database.NewIter(nil)
	if err != nil {
		return err
	}
	if iterator.SeekLT(start); iterator.Error() == nil {
		iterator.SeekGE(end)
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	return l.database.Excise(context.Background(), pebble.KeyRange{Start: start, End: end})
}
