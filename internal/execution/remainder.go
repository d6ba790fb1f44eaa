package execution

import (
	"context"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The parallel prefix of a batch is expected to use prefixPercent of a round's limits at most.
const prefixPercent = 88

// recordUsage takes the partitions of a round's result.
func (e *Engine) recordUsage(partitions []*partition) {
	var count int64
	for _, p := range partitions {
		count += int64(len(p.result.Outcomes))
	}
	if total := sumUsage(partitions); count >= int64(e.minPartitionSize) {
		e.meanUsage = usage{dataBytes: total.dataBytes / count, fuel: total.fuel / count}
	}
}

// predictFittingCount returns how many of the transactions are expected to stay below the round's limits.
func (r roundExecution) predictFittingCount() int {
	count := min(protocol.MaxRoundDataBytes/max(r.meanUsage.dataBytes, 1), protocol.MaxRoundFuel/max(r.meanUsage.fuel, 1))
	return int(min(count*prefixPercent/100, int64(len(r.transactions))))
}

// executeRemainder executes the transactions from startIndex on as one partition, after the earlier partitions and
// their merged writes. It returns the partitions and the writes of the whole round.
func (r roundExecution) executeRemainder(
	ctx context.Context, startIndex int, earlier []*partition, writes []*pb.Write,
) ([]*partition, []*pb.Write, error) {
	r.earlierWrites = &writeSet{base: r.state}
	r.earlierWrites.writes.reset(len(writes))
	for _, write := range writes {
		r.earlierWrites.adoptWrite(write)
	}
	r.state, r.initialUsage = r.earlierWrites, sumUsage(earlier)
	r.transactions = r.transactions[startIndex:]
	partitions, err := r.executePartitions(ctx, 1)
	if err != nil {
		return nil, nil, err
	}
	remainder := partitions[0]
	for position := range remainder.indexes {
		remainder.indexes[position] += startIndex
	}
	added := slices.DeleteFunc(remainder.result.Writes, func(write *pb.Write) bool {
		index, isRewritten := searchWrites(writes, write.Key)
		if isRewritten {
			writes[index] = write
		}
		return isRewritten
	})
	return append(earlier, remainder), insertWrites(writes, added), nil
}

// getParentState returns the state before all of the round's transactions.
func (r roundExecution) getParentState() store.Reader {
	if r.earlierWrites != nil {
		return r.earlierWrites.base
	}
	return r.state
}

// addEarlierKeyRows completes the lookups of a remainder. A key has more rows to look up in the parent state than
// among its own round's writes.
func (r roundExecution) addEarlierKeyRows(transactions []*pb.ExecutionTransaction) {
	if r.earlierWrites == nil {
		return
	}
	for _, transaction := range transactions {
		if transaction.Key != nil {
			transaction.Key.StoredRow = r.earlierWrites.findKeyRow(transaction.Key)
		}
	}
}
