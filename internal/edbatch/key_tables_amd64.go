//go:build !purego

package edbatch

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/internal/edbatch/mulx"
)

const (
	// A key's table has at most 64 KiB, and that of the base point 512 KiB.
	keyDigitBits   = 4
	baseDigitBits  = 8
	scalarBits     = 8 * scalar.ScalarSize
	keyDigitCount  = scalarBits / keyDigitBits
	baseDigitCount = scalarBits / baseDigitBits
	// maxTableCount bounds the process-wide cache of tables at 64 MiB.
	maxTableCount = 1024
	// usesBeforeTable spreads the cost of a table, which equals a few separate checks, over enough of them that
	// a sender gains little by cycling through keys.
	usesBeforeTable = 16
	// maxCountedKeys bounds the keys without a table whose uses are counted.
	maxCountedKeys = 4096
)

// tableCache holds the tables of the base point and of the frequent keys. It is safe for concurrent use.
type tableCache[Table any] struct {
	// buildTable returns nil for an invalid encoding.
	buildTable   func(point curve.CompressedEdwardsY, digitBits int) *Table
	getBaseTable func() *Table
	keyTables    *lru.Cache[curve.CompressedEdwardsY, *Table]
	keyUseCounts *lru.Cache[curve.CompressedEdwardsY, int]
}

func newTableCache[Table any](buildTable func(point curve.CompressedEdwardsY, digitBits int) *Table) *tableCache[Table] {
	cache := &tableCache[Table]{buildTable: buildTable}
	cache.getBaseTable = sync.OnceValue(func() *Table { return buildTable(*curve.ED25519_BASEPOINT_COMPRESSED, baseDigitBits) })
	// lru.New fails only for a size below 1.
	cache.keyTables, _ = lru.New[curve.CompressedEdwardsY, *Table](maxTableCount)
	cache.keyUseCounts, _ = lru.New[curve.CompressedEdwardsY, int](maxCountedKeys)
	return cache
}

// findKeyTable counts a use of the entry's key. It returns nil for a malformed entry, and for a rare or invalid key.
func (c *tableCache[Table]) findKeyTable(entry Entry) *Table {
	if !entry.isWellFormed() {
		return nil
	}
	key := curve.CompressedEdwardsY(entry.PublicKey)
	if table, isCached := c.keyTables.Get(key); isCached {
		return table
	}
	if useCount, _ := c.keyUseCounts.Get(key); useCount < usesBeforeTable {
		c.keyUseCounts.Add(key, useCount+1)
		return nil
	}
	c.keyUseCounts.Remove(key)
	table := c.buildTable(key, keyDigitBits)
	if table != nil {
		c.keyTables.Add(key, table)
	}
	return table
}

// computeDigits returns the signed digits of a well-formed entry's challenge k and response s.
func computeDigits(entry Entry) (keyDigits [keyDigitCount]int8, baseDigits [baseDigitCount]int8) {
	hash := hashChallenge(entry)
	var challenge scalar.Scalar
	_, _ = challenge.SetBytesModOrderWide(hash[:]) // It fails only for another length.
	response := decodeScalar(entry.Signature[pointSize:])
	responseDigits := response.ToRadix2w(baseDigitBits)
	// A response is below 2²⁵³, so it carries into no further digit.
	return challenge.ToRadix16(), [baseDigitCount]int8(responseDigits[:])
}

// confirmByTables sets the verdict of each entry whose key is frequent and whose R is the canonical encoding of
// [s]B - [k]A, which implies the equation of ZIP-215. The other entries may still be valid.
func confirmByTables(entries []Entry, verdicts []bool) {
	switch {
	case hasIFMA:
		confirmInVectors(entries, verdicts)
	case mulx.IsSupported:
		confirmInRegisters(entries, verdicts)
	}
}
