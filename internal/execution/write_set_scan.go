package execution

import (
	"bytes"

	"github.com/RaduBerinde/btreemap"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const scanIndexDegree = 16

// scanIndex lets a writeSet find each row in amortized logarithmic time, however many rows it has deleted.
// A seek costs fixed fuel, so it must not pass the same deleted rows again.
type scanIndex struct {
	// stored maps the keys that the set has written, and not deleted, to their values.
	stored *btreemap.BTreeMap[[]byte, []byte]
	// shadowed maps the starts of ranges to their ends. The set has written every row that the base has in
	// them, which stays true because the base never changes. The ranges neither overlap nor touch.
	shadowed *btreemap.BTreeMap[[]byte, []byte]
}

func newScanIndex(writes []*pb.Write) *scanIndex {
	index := &scanIndex{
		stored:   btreemap.New[[]byte, []byte](scanIndexDegree, bytes.Compare),
		shadowed: btreemap.New[[]byte, []byte](scanIndexDegree, bytes.Compare),
	}
	for _, write := range writes {
		index.addWrite(write)
	}
	return index
}

func (x *scanIndex) addWrite(write *pb.Write) {
	if write.Deleted {
		x.stored.Delete(write.Key)
	} else {
		x.stored.ReplaceOrInsert(write.Key, write.Value)
	}
}

// findShadowed returns the shadowed range that contains key or ends at it, or else the empty range at key.
func (x *scanIndex) findShadowed(key []byte) (start, end []byte) {
	for start, end := range x.shadowed.Descend(btreemap.LE(key), btreemap.Min[[]byte]()) {
		if bytes.Compare(end, key) >= 0 {
			return start, end
		}
		break
	}
	return key, key
}

// findFirst returns the first entry of tree whose key lies in keys, or nil.
func findFirst(tree *btreemap.BTreeMap[[]byte, []byte], keys protocol.KeyRange) (first *pb.Row) {
	tree.AscendFunc(btreemap.GE(keys.Start), btreemap.Max[[]byte](), func(key, value []byte) bool {
		if keys.Contains(key) {
			first = &pb.Row{Key: key, Value: value}
		}
		return false
	})
	return first
}

// Scan implements store.Reader.
func (s *writeSet) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	if s.index == nil {
		s.index = newScanIndex(s.appendWrites(nil))
	}
	for {
		stored := findFirst(s.index.stored, keys)
		baseKeys := keys
		if stored != nil {
			baseKeys.End = stored.Key
		}
		row, err := s.seekBase(baseKeys)
		if err != nil {
			return err
		}
		if row == nil {
			row = stored
		}
		if row == nil || !visit(row.Key, row.Value) {
			return nil
		}
		keys.Start = protocol.NewPointRange(row.Key).End
	}
}

// seekBase returns the base's first row in keys that the set has not written, or nil. Each further
// iteration shadows a row or joins two ranges, which happens at most once for each written key.
func (s *writeSet) seekBase(keys protocol.KeyRange) (*pb.Row, error) {
	for {
		start, end := s.index.findShadowed(keys.Start)
		unknown := protocol.KeyRange{Start: end, End: keys.End}
		if unknown.IsEmpty() {
			return nil, nil
		}
		nextRange := findFirst(s.index.shadowed, unknown)
		if nextRange != nil {
			unknown.End = nextRange.Key
		}
		var row *pb.Row
		err := s.base.Scan(unknown, func(key, value []byte) bool {
			row = &pb.Row{Key: key, Value: value}
			return false
		})
		switch {
		case err != nil:
			return nil, err
		case row != nil && s.writes.getValue(row.Key) != nil:
			end = protocol.NewPointRange(row.Key).End
		case row == nil && nextRange != nil:
			s.index.shadowed.Delete(nextRange.Key)
			end = nextRange.Value
		default:
			return row, nil
		}
		s.index.shadowed.ReplaceOrInsert(bytes.Clone(start), end)
	}
}
