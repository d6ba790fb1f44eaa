package roundlog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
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

// FindOutcome returns the round that executed a transaction, as GetOutcomes does, and the index of
// the outcome. It searches backward from newestRound.
func (l *Log) FindOutcome(transactionID protocol.Hash, newestRound uint64) (round Round, index int, err error) {
	firstRound, err := l.GetFirstRound()
	if err != nil {
		return Round{}, 0, err
	}
	for segment := newestRound/segmentRounds + 1; segment > firstRound/segmentRounds; segment-- {
		candidates, err := l.listCandidates(segment-1, transactionID)
		if err != nil {
			return Round{}, 0, err
		}
		for _, number := range candidates {
			round, err := l.GetOutcomes(number)
			if err != nil && !errors.Is(err, ErrNotFound) {
				return Round{}, 0, err
			}
			if index := slices.IndexFunc(round.Outcomes, func(outcome *pb.Outcome) bool { return transactionID.Equal(outcome.TransactionId) }); index >= 0 {
				return round, index, nil
			}
		}
	}
	return Round{}, 0, ErrNotFound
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
