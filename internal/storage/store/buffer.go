package store

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const bufferTreeDegree = 16

// Buffer collects writes over a base Reader and reads the combined state. It copies the
// arguments of its write methods. It is not safe for concurrent use, and must not be written
// during one of its scans.
type Buffer struct {
	base Reader
	// deletedPrefixes is sorted and disjoint. It hides rows of base only.
	deletedPrefixes [][]byte
	writes          *btreemap.BTreeMap[[]byte, *pb.Write]
}

// NewBuffer returns a Buffer with no writes.
func NewBuffer(base Reader) *Buffer {
	return &Buffer{base: base, writes: btreemap.New[[]byte, *pb.Write](bufferTreeDegree, bytes.Compare)}
}

// Set stores value under key.
func (b *Buffer) Set(key, value []byte) {
	key, value = cloneRow(key, value)
	b.writes.ReplaceOrInsert(key, &pb.Write{Key: key, Value: value})
}

// Delete removes key, which need not exist.
func (b *Buffer) Delete(key []byte) {
	key = slices.Clip(bytes.Clone(key))
	b.writes.ReplaceOrInsert(key, &pb.Write{Key: key, Deleted: true})
}

// DeletePrefix removes every key that starts with prefix, without reading the base.
func (b *Buffer) DeletePrefix(prefix []byte) {
	keys := protocol.NewPrefixRange(prefix)
	for write := b.findWrite(btreemap.GE(prefix), keys); write != nil; write = b.findWrite(btreemap.GE(prefix), keys) {
		b.writes.Delete(write.Key)
	}
	index, covered := b.searchPrefixes(prefix)
	if covered {
		return
	}
	end := index
	for end < len(b.deletedPrefixes) && bytes.HasPrefix(b.deletedPrefixes[end], prefix) {
		end++
	}
	b.deletedPrefixes = slices.Replace(b.deletedPrefixes, index, end, bytes.Clone(prefix))
}

// BuildWriteLog returns the writes so far. Later writes do not change the result.
func (b *Buffer) BuildWriteLog() *pb.WriteLog {
	writes := make([]*pb.Write, 0, b.writes.Len())
	for _, write := range b.writes.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
		writes = append(writes, write)
	}
	return &pb.WriteLog{DeletedPrefixes: slices.Clone(b.deletedPrefixes), Writes: writes}
}

// Get implements Reader.
func (b *Buffer) Get(key []byte) (value []byte, found bool, err error) {
	if _, write, written := b.writes.Get(key); written {
		return write.Value, !write.Deleted, nil
	}
	if _, covered := b.searchPrefixes(key); covered {
		return nil, false, nil
	}
	return b.base.Get(key)
}

// Scan implements Reader.
func (b *Buffer) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	next, more := b.findWrite(btreemap.GE(keys.Start), keys), true
	visitNextWrite := func() {
		more = next.Deleted || visit(next.Key, next.Value)
		next = b.findWrite(btreemap.GT(next.Key), keys)
	}
	visitBaseRow := func(key, value []byte) bool {
		overwritten := false
		for more && next != nil && bytes.Compare(next.Key, key) <= 0 {
			overwritten = bytes.Equal(next.Key, key)
			visitNextWrite()
		}
		more = more && (overwritten || visit(key, value))
		return more
	}
	for _, visible := range b.subtractPrefixes(keys) {
		if err := b.base.Scan(visible, visitBaseRow); err != nil || !more {
			return err
		}
	}
	for more && next != nil {
		visitNextWrite()
	}
	return nil
}

// findWrite returns the first write from start on, or nil if that write is outside keys.
func (b *Buffer) findWrite(start btreemap.LowerBound[[]byte], keys protocol.KeyRange) (first *pb.Write) {
	b.writes.AscendFunc(start, btreemap.Max[[]byte](), func(key []byte, write *pb.Write) bool {
		if keys.Contains(key) {
			first = write
		}
		return false
	})
	return first
}

// searchPrefixes returns the index of the first deleted prefix at or above key, and whether a
// deleted prefix covers key.
func (b *Buffer) searchPrefixes(key []byte) (index int, covered bool) {
	index, covered = slices.BinarySearchFunc(b.deletedPrefixes, key, bytes.Compare)
	return index, covered || index > 0 && bytes.HasPrefix(key, b.deletedPrefixes[index-1])
}

// subtractPrefixes returns the parts of keys that no deleted prefix covers, in ascending order.
func (b *Buffer) subtractPrefixes(keys protocol.KeyRange) []protocol.KeyRange {
	var parts []protocol.KeyRange
	for _, prefix := range b.deletedPrefixes {
		deleted := protocol.NewPrefixRange(prefix)
		if !deleted.Contains(keys.Start) {
			if !keys.Contains(prefix) {
				continue
			}
			parts = append(parts, protocol.KeyRange{Start: keys.Start, End: prefix})
		}
		if len(deleted.End) == 0 || !keys.Contains(deleted.End) {
			return parts
		}
		keys.Start = deleted.End
	}
	return append(parts, keys)
}

// cloneRow copies key and value with one allocation.
func cloneRow(key, value []byte) (keyCopy, valueCopy []byte) {
	row := slices.Concat(key, value)
	return slices.Clip(row[:len(key)]), slices.Clip(row[len(key):])
}
