package statesync

import (
	"bytes"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A run ends at either limit. One changed row costs a whole run, and a run's description costs
// about 70 bytes.
const (
	runBytes = 4 << 10
	runRows  = 64
	// maxHeldRuns follows from the limits of a run and of a chunk.
	maxHeldRuns = protocol.MaxChunkBytes/runBytes + protocol.MaxChunkRows/runRows + 1
)

// heldRows are the outdated rows that a node has in a requested range. A peer omits the runs that
// are unchanged. That is only compression: the completed chunk is verified like any other.
type heldRows struct {
	runs         [][]*pb.Row
	descriptions []*pb.HeldRun
}

func describeRows(chain *protocol.Chain, rows []*pb.Row) (held heldRows) {
	hasher := runHasher{chain: chain}
	for len(rows) > 0 {
		count := 0
		for sizeBytes := 0; count < min(len(rows), runRows) && sizeBytes < runBytes; count++ {
			sizeBytes += len(rows[count].Key) + len(rows[count].Value)
		}
		hash := hasher.hashRows(rows[:count])
		held.descriptions = append(held.descriptions, &pb.HeldRun{FirstKey: rows[0].Key, RowCount: uint32(count), Hash: hash[:]})
		held.runs, rows = append(held.runs, rows[:count]), rows[count:]
	}
	return held
}

// omitHeldRuns hashes each row at most once, whatever descriptions claim.
func omitHeldRuns(chain *protocol.Chain, rows []*pb.Row, descriptions []*pb.HeldRun) (remaining []*pb.Row, reused []uint32) {
	hasher := runHasher{chain: chain}
	for index, description := range descriptions {
		start, found := searchRows(rows, description.GetFirstKey())
		if !found || uint64(description.GetRowCount()) > uint64(len(rows)-start) {
			continue
		}
		end := start + int(description.GetRowCount())
		if hasher.hashRows(rows[start:end]).Equal(description.GetHash()) {
			remaining, reused = append(remaining, rows[:start]...), append(reused, uint32(index))
		} else {
			remaining = append(remaining, rows[:end]...)
		}
		rows = rows[end:]
	}
	return append(remaining, rows...), reused
}

// insertRuns reverses omitHeldRuns.
func (h heldRows) insertRuns(rows []*pb.Row, reused []uint32) (merged []*pb.Row, err error) {
	for position, index := range reused {
		if uint64(index) >= uint64(len(h.runs)) || position > 0 && index <= reused[position-1] {
			return nil, fmt.Errorf("reused run_index=%d does not ascend or is not below run_count=%d", index, len(h.runs))
		}
		count, _ := searchRows(rows, h.runs[index][0].Key)
		merged, rows = append(append(merged, rows[:count]...), h.runs[index]...), rows[count:]
	}
	return append(merged, rows...), nil
}

func searchRows(rows []*pb.Row, key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(rows, key, func(row *pb.Row, key []byte) int { return bytes.Compare(row.Key, key) })
}

func measureRows(rows []*pb.Row) (sizeBytes int) {
	for _, row := range rows {
		sizeBytes += len(row.Key) + len(row.Value)
	}
	return sizeBytes
}

type runHasher struct {
	chain  *protocol.Chain
	buffer []byte
}

func (h *runHasher) hashRows(rows []*pb.Row) protocol.Hash {
	h.buffer = h.buffer[:0]
	for _, row := range rows {
		h.buffer = appendField(appendField(h.buffer, keyField, row.Key), valueField, row.Value)
	}
	return h.chain.Hash(protocol.DomainHeldRun, h.buffer)
}
