package storetest

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/RaduBerinde/btreemap"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const treeDegree = 8

// Map is an immutable sorted map that implements store.Reader. The zero value is empty. It is
// safe for concurrent use.
type Map struct {
	rows   *btreemap.BTreeMap[[]byte, []byte]
	digest protocol.Hash

	// Clone writes to its receiver, so Apply clones template, a copy of rows that no reader uses.
	templateMutex sync.Mutex
	template      *btreemap.BTreeMap[[]byte, []byte]
}

// NewMap returns an empty Map.
func NewMap() *Map { return &Map{} }

// Get implements store.Reader. It never fails.
func (m *Map) Get(key []byte) (value []byte, found bool, err error) {
	if m.rows != nil {
		_, value, found = m.rows.Get(key)
	}
	return value, found, nil
}

// Scan implements store.Reader. It never fails.
func (m *Map) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	m.visitRows(keys, visit)
	return nil
}

// Apply returns the Map that results from log. It shares unchanged rows with m and keeps
// references into log.
func (m *Map) Apply(log *pb.WriteLog) *Map {
	child := &Map{rows: m.cloneRows(), digest: m.digest}
	for _, prefix := range log.GetDeletedPrefixes() {
		m.visitRows(protocol.NewPrefixRange(prefix), func(key, _ []byte) bool {
			child.deleteRow(key)
			return true
		})
	}
	for _, write := range log.GetWrites() {
		child.deleteRow(write.GetKey())
		if !write.GetDeleted() {
			child.rows.ReplaceOrInsert(write.GetKey(), write.GetValue())
			child.toggleDigest(write.GetKey(), write.GetValue())
		}
	}
	child.template = child.rows.Clone()
	return child
}

// Digest returns a fingerprint that depends only on the rows. It is the XOR of their hashes, so
// it differs from a store's root and does not resist chosen collisions.
func (m *Map) Digest() protocol.Hash { return m.digest }

func (m *Map) visitRows(keys protocol.KeyRange, visit func(key, value []byte) bool) {
	if m.rows == nil {
		return
	}
	m.rows.AscendFunc(btreemap.GE(keys.Start), btreemap.Max[[]byte](), func(key, value []byte) bool {
		return keys.Contains(key) && visit(key, value)
	})
}

func (m *Map) cloneRows() *btreemap.BTreeMap[[]byte, []byte] {
	if m.rows == nil {
		return btreemap.New[[]byte, []byte](treeDegree, bytes.Compare)
	}
	m.templateMutex.Lock()
	defer m.templateMutex.Unlock()
	return m.template.Clone()
}

func (m *Map) deleteRow(key []byte) {
	if _, value, found := m.rows.Delete(key); found {
		m.toggleDigest(key, value)
	}
}

func (m *Map) toggleDigest(key, value []byte) {
	rowHash := sha256.Sum256(slices.Concat(binary.AppendUvarint(nil, uint64(len(key))), key, value))
	subtle.XORBytes(m.digest[:], m.digest[:], rowHash[:])
}
