package execution

import (
	"bytes"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	maxPageRows, maxPageBytes = 32, 32 << 10
	// pageGrowthFactor applies to each page of a scan that has used up the previous one.
	pageGrowthFactor = 4
)

// pageReader answers the scans of one partition. A seek pays for one row, so the work of reading further ones
// stays in proportion to what the partition has paid for. It affects no result.
type pageReader struct {
	state store.Reader
	// nextStart is where a scan continues after the latest page, which had rowCount rows.
	nextStart []byte
	rowCount  int
	// unpaidBytes is the size of the values that were loaded but too large for their page, less that of the
	// requested rows.
	unpaidBytes int
}

// readNextPage reads ahead only for a scan that continues the previous one.
func (r *pageReader) readNextPage(keys protocol.KeyRange) (*pb.GuestRows, error) {
	maxRowCount := 1
	if bytes.Equal(keys.Start, r.nextStart) && r.unpaidBytes <= protocol.MaxValueBytes {
		maxRowCount = min(pageGrowthFactor*r.rowCount, maxPageRows)
	}
	page, omittedBytes, err := readLimitedPage(r.state, keys, maxRowCount)
	if rows := page.Rows; len(rows) > 0 {
		r.nextStart, r.rowCount = protocol.NewPointRange(rows[len(rows)-1].Key).End, len(rows)
		r.unpaidBytes += omittedBytes - len(rows[0].Key) - len(rows[0].Value)
	}
	return page, err
}

// readLimitedPage returns the first rows of keys. Only the first may be large, because only it has been paid for.
func readLimitedPage(state store.Reader, keys protocol.KeyRange, maxRowCount int) (page *pb.GuestRows, omittedBytes int, _ error) {
	page = &pb.GuestRows{}
	sizeBytes := 0
	err := state.Scan(keys, func(key, value []byte) bool {
		sizeBytes += len(key) + len(value)
		if len(page.Rows) == 0 || sizeBytes <= maxPageBytes {
			page.Rows = append(page.Rows, &pb.Row{Key: key, Value: value})
		} else {
			omittedBytes = len(value)
		}
		page.Truncated = len(page.Rows) >= maxRowCount || sizeBytes >= maxPageBytes
		return !page.Truncated
	})
	return page, omittedBytes, err
}
