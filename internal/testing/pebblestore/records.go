package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

// formatVersion covers every record in this file.
const formatVersion = 1

// The first byte of a Pebble key selects the kind of record.
const (
	// leafSpace maps each row's key to its inline value or its leaf hash. A page is a run of
	// these records, so loading one reads no large value.
	leafSpace byte = 'l'
	// metadataSpace holds the one record that describes the committed version.
	metadataSpace byte = 'm'
	// pageSpace maps each page's first key to its hash and row count.
	pageSpace byte = 'p'
	// rangeSpace maps the start of each store.RestoredRange to the rest of it. It is empty unless a
	// restore is in progress.
	rangeSpace byte = 'r'
	// valueSpace maps a row's key to its value, if that is external.
	valueSpace byte = 'v'
)

// The first byte of a leaf record tells what follows.
const (
	leafKindValue byte = iota
	leafKindHash
)

// maxInlineValueBytes is the largest value that is written into its leaf record. Such a row needs
// one record instead of two, and is hashed again whenever its page is loaded.
const maxInlineValueBytes = 64

func isExternal(value []byte) bool { return len(value) > maxInlineValueBytes }

func appendRecordKey(buffer []byte, space byte, key []byte) []byte {
	return append(append(buffer, space), key...)
}

func newSpaceOptions(space byte) *pebble.IterOptions {
	return newRangeOptions(space, protocol.KeyRange{})
}

// newRangeOptions bounds an iterator to the records of keys in one space.
func newRangeOptions(space byte, keys protocol.KeyRange) *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: appendRecordKey(nil, space, keys.Start), UpperBound: []byte{space + 1}}
	if len(keys.End) > 0 {
		options.UpperBound = appendRecordKey(nil, space, keys.End)
	}
	return options
}

func (s *Store) hasRecords(space byte, keys protocol.KeyRange) (bool, error) {
	iterator, err := s.database.NewIter(newRangeOptions(space, keys))
	if err != nil {
		return false, err
	}
	return iterator.First(), iterator.Close()
}

func appendLeafRecord(buffer, value []byte, isExternal bool, leafHash protocol.Hash) []byte {
	if isExternal {
		return append(append(buffer, leafKindHash), leafHash[:]...)
	}
	return append(append(buffer, leafKindValue), value...)
}

// decodeLeafRecord appends the row of a leaf record to target.
func decodeLeafRecord(hasher *trie.Hasher, target *page, key, record []byte) error {
	switch {
	case len(record) > 0 && record[0] == leafKindValue && !isExternal(record[1:]):
		target.appendRow(key, record[1:], false, hasher.HashLeaf(key, hasher.HashValue(record[1:])))
	case len(record) == 1+protocol.HashSize && record[0] == leafKindHash:
		target.appendRow(key, nil, true, protocol.Hash(record[1:]))
	default:
		return fmt.Errorf("%w: leaf record has kind=%.1x and size_bytes=%d", store.ErrCorrupt, record, len(record))
	}
	return nil
}

const pageRecordBytes = protocol.HashSize + 2

func appendPageRecord(buffer []byte, tree subtree) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, tree.hash[:]...), uint16(tree.rowCount))
}

func decodePageRecord(record []byte) (subtree, error) {
	if len(record) != pageRecordBytes {
		return subtree{}, fmt.Errorf("%w: page record has size_bytes=%d, expected %d", store.ErrCorrupt, len(record), pageRecordBytes)
	}
	rowCount := binary.BigEndian.Uint16(record[protocol.HashSize:])
	if rowCount == 0 {
		return subtree{}, fmt.Errorf("%w: page record has row_count=0", store.ErrCorrupt)
	}
	return subtree{hash: protocol.Hash(record), rowCount: uint32(rowCount)}, nil
}

// metadata describes the version that the other records hold.
type metadata struct {
	number  uint64
	root    protocol.Hash
	chainID string
}

const (
	metadataRootOffset    = 1 + 8
	metadataChainIDOffset = metadataRootOffset + protocol.HashSize
)

func appendMetadataRecord(buffer []byte, stored metadata) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, formatVersion), stored.number)
	return append(append(buffer, stored.root[:]...), stored.chainID...)
}

func decodeMetadataRecord(record []byte) (metadata, error) {
	if len(record) > 0 && record[0] != formatVersion {
		return metadata{}, fmt.Errorf("format_version=%d is not supported, expected %d", record[0], formatVersion)
	}
	if len(record) < metadataChainIDOffset {
		return metadata{}, fmt.Errorf("%w: metadata record has size_bytes=%d, expected at least %d",
			store.ErrCorrupt, len(record), metadataChainIDOffset)
	}
	return metadata{
		number:  binary.BigEndian.Uint64(record[1:]),
		root:    protocol.Hash(record[metadataRootOffset:]),
		chainID: string(record[metadataChainIDOffset:]),
	}, nil
}

// readMetadata returns the metadata record, which a store lacks until its first commit. With
// durableOnly it ignores the memtables, and so returns what a crash would leave.
func readMetadata(database *pebble.DB, durableOnly bool) (stored metadata, found bool, err error) {
	options := newSpaceOptions(metadataSpace)
	options.OnlyReadGuaranteedDurable = durableOnly
	iterator, err := database.NewIter(options)
	if err != nil {
		return metadata{}, false, err
	}
	if found = iterator.First(); found {
		stored, err = decodeMetadataRecord(iterator.Value())
	}
	return stored, found, errors.Join(err, iterator.Close())
}
