package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Format 1 is a Pebble database without a write-ahead log. The first byte of a key selects the kind of record.
const (
	// leafSpace maps each row's key to a zero byte and its value, or else to a hash.
	leafSpace byte = 'l'
	// metadataSpace holds one record: the format, the version number, the root and the chain ID.
	metadataSpace byte = 'm'
	// rangeSpace maps the start of each RestoredRange to the rest of it. It is empty unless a restore is incomplete.
	rangeSpace byte = 'r'
	// valueSpace holds the values that are not in the leaf records.
	valueSpace byte = 'v'

	metadataRootOffset    = 1 + 8
	metadataChainIDOffset = metadataRootOffset + protocol.HashSize
	rangeRecordEndOffset  = 8 + 8
)

func isPebbleFile(name string) bool {
	for _, prefix := range [...]string{"MANIFEST-", "OPTIONS-", "marker.", "synced-", "temporary."} {
		if strings.HasPrefix(name, prefix) {
			return name != formatMarkerName
		}
	}
	return isTable(name) || isWriteAheadLog(name) || name == "staging"
}

// holdsFormat1 reports whether a directory with these files still has to be migrated.
func holdsFormat1(names []string) bool {
	return !slices.Contains(names, formatMarkerName) && slices.ContainsFunc(names, isPebbleFile)
}

// format1Store reads a store of format 1.
type format1Store struct {
	database *pebble.DB
	number   uint64
	root     protocol.Hash
	// restore is nil unless a restore is incomplete. root is then meaningless.
	restore *restoreProgress
	// isImporting is set while viewFormat1 passes the rows to a Store.
	isImporting bool
}

// openFormat1Store changes no file.
func openFormat1Store(directory string, chain *protocol.Chain, options Options) (_ *format1Store, err error) {
	if options.FS, err = NewCopyOnWriteFS(options.FS, directory); err != nil {
		return nil, err
	}
	// The damage also fails the read that needs the file.
	options.ReportCorruption = func(error) {}
	settings := NewPebbleOptions(options)
	settings.DisableWAL = true
	s := &format1Store{root: trie.NewHasher(chain).HashEmptyRoot()}
	if s.database, err = OpenPebble(directory, settings); err != nil {
		return nil, err
	}
	if err := errors.Join(s.readMetadata(chain), s.readRanges()); err != nil {
		return nil, errors.Join(err, s.database.Close())
	}
	return s, nil
}

func (s *format1Store) openIterator(space byte) (*pebble.Iterator, error) {
	return s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}})
}

func (s *format1Store) readMetadata(chain *protocol.Chain) (err error) {
	record, closer, err := s.database.Get([]byte{metadataSpace})
	if errors.Is(err, pebble.ErrNotFound) {
		// A store has the record from its first commit on.
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closer.Close()) }()
	if len(record) > 0 && record[0] != 1 {
		return fmt.Errorf("format_version=%d is not supported in a Pebble database, expected 1", record[0])
	}
	if len(record) < metadataChainIDOffset {
		return fmt.Errorf("%w: metadata record has size_bytes=%d, expected at least %d", ErrCorrupt, len(record), metadataChainIDOffset)
	}
	s.number, s.root = binary.BigEndian.Uint64(record[1:]), protocol.Hash(record[metadataRootOffset:])
	return checkChainID(string(record[metadataChainIDOffset:]), chain)
}

func (s *format1Store) readRanges() error {
	iterator, err := s.openIterator(rangeSpace)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		s.restore = cmp.Or(s.restore, &restoreProgress{})
		// An empty record marks a restore whose ranges were forgotten.
		if record := iterator.Value(); len(record) >= rangeRecordEndOffset {
			s.restore.Ranges = append(s.restore.Ranges, RestoredRange{
				Keys:      protocol.KeyRange{Start: bytes.Clone(iterator.Key()[1:]), End: bytes.Clone(record[rangeRecordEndOffset:])},
				MinNumber: binary.BigEndian.Uint64(record), MaxNumber: binary.BigEndian.Uint64(record[8:]),
			})
		}
	}
	return iterator.Close()
}

// estimateRowBytes returns the size of all keys and values before compression, with those that are overwritten
// but not yet compacted. That is usually a little more than the rows take in format 2.
func (s *format1Store) estimateRowBytes() (sizeBytes uint64, _ error) {
	levels, err := s.database.SSTables(pebble.WithProperties())
	for _, table := range slices.Concat(levels...) {
		// RawValueSize includes the values in blob files.
		sizeBytes += table.Properties.RawKeySize + table.Properties.RawValueSize
	}
	return sizeBytes, err
}

// visitChunks passes all rows to visit, in adjacent ranges that cover the key space.
func (s *format1Store) visitChunks(visit func(keys protocol.KeyRange, rows []*pb.Row) error) error {
	var start []byte
	var rows []*pb.Row
	var sizeBytes int
	var visitErr error
	if err := s.visitRows(nil, func(key, value []byte) bool {
		if sizeBytes >= protocol.MaxChunkBytes || len(rows) == protocol.MaxChunkRows {
			visitErr = visit(protocol.KeyRange{Start: start, End: key}, rows)
			start, rows, sizeBytes = key, nil, 0
		}
		rows, sizeBytes = append(rows, &pb.Row{Key: key, Value: value}), sizeBytes+len(key)+len(value)
		return visitErr == nil
	}); err != nil || visitErr != nil {
		return cmp.Or(err, visitErr)
	}
	return visit(protocol.KeyRange{Start: start}, rows)
}

// visitRows passes copies of the rows from firstKey on to visit, until that returns false.
func (s *format1Store) visitRows(firstKey []byte, visit func(key, value []byte) bool) (err error) {
	leaves, err := s.openIterator(leafSpace)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, leaves.Close()) }()
	values, err := s.openIterator(valueSpace)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, values.Close()) }()

	values.SeekGE(append([]byte{valueSpace}, firstKey...))
	for isValid := leaves.SeekGE(append([]byte{leafSpace}, firstKey...)); isValid; isValid = leaves.Next() {
		if key, value, err := readFormat1Row(leaves, values); err != nil || !visit(key, value) {
			return err
		}
	}
	return leaves.Error()
}

// readFormat1Row returns the row at leaves. If its value has its own record, that is at values, which advances.
func readFormat1Row(leaves, values *pebble.Iterator) (key, value []byte, err error) {
	key = leaves.Key()[1:]
	value, isInline := bytes.CutPrefix(leaves.Value(), []byte{0})
	if !isInline {
		if !values.Valid() || !bytes.Equal(values.Key()[1:], key) {
			return nil, nil, cmp.Or(values.Error(), fmt.Errorf("%w: a value record is missing", ErrCorrupt))
		}
		if value, err = values.ValueAndErr(); err != nil {
			return nil, nil, err
		}
		defer values.Next()
	}
	key, value = cloneRow(key, value)
	return key, value, nil
}
