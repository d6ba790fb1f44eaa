package execution

import (
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// growthMeter computes what the method of each transaction of a partition adds to the state. No transaction
// waits for it: the node looks up the rows that were overwritten without a read afterwards, all at once.
type growthMeter struct {
	addedBytes       []int64
	unreadKeys       [][]byte
	unreadKeyWriters []uint32
}

// measureRow returns the bytes with which a row counts against a quota.
func measureRow(key, value []byte) int64 { return int64(len(key) + len(value) + entryOverheadBytes) }

func measureWrite(write *pb.Write) int64 {
	if write.Deleted {
		return 0
	}
	return measureRow(write.Key, write.Value)
}

// addWrite takes a committed write of a transaction, before its row is marked as written.
func (g *growthMeter) addWrite(transactionIndex int, row *cachedRow, write *pb.Write) {
	var previousBytes int64
	switch {
	case row.written:
		previousBytes = row.writtenBytes
	case row.found:
		previousBytes = measureRow(row.key, row.value)
	case !row.fetched:
		g.unreadKeys = append(g.unreadKeys, row.key)
		g.unreadKeyWriters = append(g.unreadKeyWriters, uint32(transactionIndex))
	}
	row.writtenBytes = measureWrite(write)
	g.addedBytes[transactionIndex] += row.writtenBytes - previousBytes
}

// subtractUnreadRows makes result.GrowthBytes exact, and so independent of which rows were predicted.
func subtractUnreadRows(parent store.Reader, result *pb.ExecutionResult) error {
	if len(result.UnreadKeys) == 0 {
		return nil
	}
	return visitRows(parent, result.UnreadKeys, func(index int, value []byte) {
		result.GrowthBytes[result.UnreadKeyWriters[index]] -= measureRow(result.UnreadKeys[index], value)
	})
}
