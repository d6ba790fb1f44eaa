package engine

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// A state larger than memory makes serial execution wait for one disk read after another. The code
// in this file overlaps those reads. Its timing affects no result.
const (
	// diskReadDuration is above a cached read or a builtin transaction, and below a read from disk.
	diskReadDuration    = 100 * time.Microsecond
	prefetchWorkerCount = 16
)

// readRows returns the rows of those keys that exist, in order. After one slow read, it reads the
// rest concurrently.
func readRows(state store.Reader, keys [][]byte) ([]*pb.Row, error) {
	rows := make([]*pb.Row, len(keys))
	readRow := func(index int) error {
		value, found, err := state.Get(keys[index])
		if found {
			rows[index] = &pb.Row{Key: keys[index], Value: value}
		}
		return err
	}
	var readers errgroup.Group
	readers.SetLimit(prefetchWorkerCount)
	isSlow := false
	for index := range keys {
		if isSlow {
			readers.Go(func() error { return readRow(index) })
			continue
		}
		startTime := time.Now()
		if err := readRow(index); err != nil {
			return nil, err
		}
		isSlow = time.Since(startTime) >= diskReadDuration
	}
	err := readers.Wait()
	return slices.DeleteFunc(rows, func(row *pb.Row) bool { return row == nil }), err
}
