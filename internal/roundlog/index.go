package roundlog

import (
	"encoding/binary"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/protocol"
)

func writeIndex(batch *pebble.Batch, round Round) error {
	number := round.Data.Header.Input.Round
	key := indexTable.encodeKey(number / segmentRounds)
	prefixBytes := len(key)
	for _, outcome := range round.Outcomes {
		key = binary.BigEndian.AppendUint64(append(key[:prefixBytes], outcome.TransactionId[:indexedIDBytes]...), number)
		if err := batch.Set(key, nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// FindRounds yields the rounds that may have executed a transaction, searching backward from
// newestRound. The caller compares their outcomes with the whole ID.
func (l *Log) FindRounds(transactionID protocol.Hash, newestRound uint64) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		firstRound, err := l.GetFirstRound()
		for segment := newestRound/segmentRounds + 1; err == nil && segment > firstRound/segmentRounds; segment-- {
			var candidates []uint64
			candidates, err = l.listCandidates(segment-1, transactionID)
			for _, number := range candidates {
				if !yield(number, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(0, err)
		}
	}
}

func (l *Log) listCandidates(segment uint64, transactionID protocol.Hash) (rounds []uint64, err error) {
	err = l.runOperation(func() error {
		return l.scanPrefix(append(indexTable.encodeKey(segment), transactionID[:indexedIDBytes]...), func(key, _ []byte) error {
			rounds = append(rounds, decodeLastNumber(key))
			return nil
		})
	})
	return rounds, err
}
