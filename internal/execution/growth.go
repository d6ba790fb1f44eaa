package execution

import (
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// growthMeter computes what each transaction of a partition adds to the application's rows. No transaction
// waits for it: the node looks up the rows that were overwritten without a read afterwards, all at once.
type growthMeter struct {
	addedBytes       []int64
	unreadKeys       [][]byte
	unreadKeyWriters []uint32
}

// measureRow returns the bytes with which a row counts against the quota.
func measureRow(key, value []byte) int32 { return int32(len(key) + len(value) + entryOverheadBytes) }

// addWrite takes a committed write, before its row is marked as written.
func (g *growthMeter) addWrite(transactionIndex int, row *cachedRow, write *pb.Write) {
	if write.Key[0] != protocol.ApplicationSpace {
		return
	}
	var previousBytes int32
	switch {
	case row.written:
		previousBytes = row.writtenBytes
	case row.found:
		previousBytes = measureRow(row.key, row.value)
	case !row.fetched:
		g.unreadKeys = append(g.unreadKeys, row.key)
		g.unreadKeyWriters = append(g.unreadKeyWriters, uint32(transactionIndex))
	}
	row.writtenBytes = 0
	if !write.Deleted {
		row.writtenBytes = measureRow(write.Key, write.Value)
	}
	g.addedBytes[transactionIndex] += int64(row.writtenBytes - previousBytes)
}

// subtractUnreadRows makes result.GrowthBytes exact, and so independent of which rows were predicted.
func subtractUnreadRows(parent store.Reader, result *pb.ExecutionResult) error {
	if len(result.UnreadKeys) == 0 {
		return nil
	}
	return visitRows(parent, result.UnreadKeys, func(index int, value []byte) {
		result.GrowthBytes[result.UnreadKeyWriters[index]] -= int64(measureRow(result.UnreadKeys[index], value))
	})
}

// sumGrowth returns the bytes that each account has added in the executed partitions of transactions.
func sumGrowth(partitions []*partition, transactions []*protocol.Transaction) map[protocol.PublicKey]int64 {
	growth := map[protocol.PublicKey]int64{}
	for _, p := range partitions {
		for position, addedBytes := range p.result.GrowthBytes {
			if addedBytes != 0 {
				growth[transactions[p.indexes[position]].Account] += addedBytes
			}
		}
	}
	return growth
}
