package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

var (
	// ErrClosed reports the use of a store, or of one of its versions, after Close.
	ErrClosed = errors.New("store is closed")
	// ErrCorrupt reports records that contradict the trie or each other.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrRestoreIncomplete reports a directory that only OpenRestorer can open.
	ErrRestoreIncomplete = errors.New("store holds an incomplete restore")
)

// IsCorrupt reports whether err stems from damaged files or records, so that only another copy can help.
func IsCorrupt(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }
