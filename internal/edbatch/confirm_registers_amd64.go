//go:build !purego

package edbatch

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/maren-ledger/maren/internal/edbatch/mulx"
)

var registerTables = newTableCache(func(point curve.CompressedEdwardsY, digitBits int) *mulx.Table {
	return mulx.BuildTable((*[pointSize]byte)(&point), digitBits)
})

// recomputedNonces holds [s]B - [k]A for the entries at entryIndexes.
type recomputedNonces struct {
	nonces       []mulx.Point
	entryIndexes []int
}

var recomputedNoncePool = sync.Pool{New: func() any { return new(recomputedNonces) }}

// confirmInRegisters is confirmByTables for one signature after the other.
func confirmInRegisters(entries []Entry, verdicts []bool) {
	r := recomputedNoncePool.Get().(*recomputedNonces)
	defer recomputedNoncePool.Put(r)
	r.nonces, r.entryIndexes = r.nonces[:0], r.entryIndexes[:0]
	for index, entry := range entries {
		if table := registerTables.findKeyTable(entry); table != nil {
			keyDigits, baseDigits := computeDigits(entry)
			nonce := mulx.Identity
			table.AddMultiple(&nonce, keyDigits[:], -1)
			registerTables.getBaseTable().AddMultiple(&nonce, baseDigits[:], 1)
			r.nonces, r.entryIndexes = append(r.nonces, nonce), append(r.entryIndexes, index)
		}
	}
	if len(r.nonces) == 0 {
		return
	}
	mulx.NormalizePoints(r.nonces)
	for position, index := range r.entryIndexes {
		verdicts[index] = r.nonces[position].HasEncoding((*[pointSize]byte)(entries[index].Signature))
	}
}
