package engine

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A state larger than memory makes serial execution wait for one disk read after another. The code
// in this file overlaps those reads. Its timing affects no result.
const (
	// diskReadDuration is above a cached read, and below a read from disk.
	diskReadDuration = 100 * time.Microsecond
	// Rarer slow reads are taken for preemptions.
	maxReadsPerSlowRead = 16
	prefetchWorkerCount = 16
)

// readRows returns the rows of those keys that exist, in order, truncated after maxAnswerBytes. Each
// slow read adds a concurrent reader, so reads from disk double their number.
func readRows(state store.Reader, keys [][]byte) (*pb.GuestRows, error) {
	rows := make([]*pb.Row, len(keys))
	var startedCount, slowCount, sizeBytes atomic.Int64
	var readers errgroup.Group
	readers.SetLimit(prefetchWorkerCount - 1)
	var readRemaining func() error
	readRemaining = func() error {
		for sizeBytes.Load() < maxAnswerBytes {
			index, startTime := int(startedCount.Add(1))-1, time.Now()
			if index >= len(keys) {
				break
			}
			value, found, err := state.Get(keys[index])
			if err != nil {
				return err
			}
			if found {
				rows[index] = &pb.Row{Key: keys[index], Value: value}
				sizeBytes.Add(int64(len(keys[index]) + len(value) + entryOverheadBytes))
			}
			if time.Since(startTime) >= diskReadDuration && slowCount.Add(1) > int64(index/maxReadsPerSlowRead) {
				readers.TryGo(readRemaining)
			}
		}
		return nil
	}
	err := cmp.Or(readRemaining(), readers.Wait())
	rows = slices.DeleteFunc(rows, func(row *pb.Row) bool { return row == nil })
	return &pb.GuestRows{Rows: rows, Truncated: int(startedCount.Load()) < len(keys)}, err
}

// readPage returns the first rows of keys.
func readPage(state store.Reader, keys protocol.KeyRange) (*pb.GuestRows, error) {
	const maxPageRows, maxPageBytes = 32, 32 << 10
	answer, sizeBytes := &pb.GuestRows{}, 0
	return answer, state.Scan(keys, func(key, value []byte) bool {
		answer.Rows, sizeBytes = append(answer.Rows, &pb.Row{Key: key, Value: value}), sizeBytes+len(key)+len(value)
		answer.Truncated = len(answer.Rows) == maxPageRows || sizeBytes >= maxPageBytes
		return !answer.Truncated
	})
}
