package store

import "github.com/maren-ledger/maren/protocol"

// Reader reads one state. The caller may keep the keys and values that it receives, but must
// not modify them.
type Reader interface {
	// Get returns the value of key. A value may be empty, so only found tells absence.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan calls visit for the rows of keys in ascending order, until visit returns false.
	// The visit function may read from the Reader.
	Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error
}

// Lookup is the result of LookUpKeys for one key.
type Lookup struct {
	Value []byte
	// Value and Found are those of Get if Cached is set.
	Cached, Found bool
}
