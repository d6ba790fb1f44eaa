//go:build !purego

package edbatch

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// pointTable holds, for each position of a signed digit, the point's positive multiples at that position.
// A multiplication by it needs no doubling.
type pointTable struct {
	multiples []affineAddend
	digitBits int
}

var (
	vectorTables   = newTableCache(buildPointTable)
	identityAddend = &affineAddend{yPlusX: limbs{1}, yMinusX: limbs{1}}
)

// buildPointTable returns nil for an invalid encoding.
func buildPointTable(point curve.CompressedEdwardsY, digitBits int) *pointTable {
	c := new(calculator)
	// Each lane of bases has the point at one of laneCount consecutive positions.
	bases := &c.decoded[0]
	if isValid := c.decodePoints([]term{{point: point}}); !isValid {
		return nil
	}
	for lane := 1; lane < laneCount; lane++ {
		c.doubleLane(bases, lane-1, lane, digitBits)
	}

	multipleCount := 1 << (digitBits - 1)
	multiples := make([]points, scalarBits/digitBits/laneCount*multipleCount)
	for group := range slices.Chunk(multiples, multipleCount) {
		group[0] = *bases
		c.addend.setPoints(bases)
		for index := 1; index < multipleCount; index++ {
			addPoints(c, &group[index], &group[index-1], &c.addend)
		}
		c.doublePoints(bases, laneCount*digitBits)
	}
	c.normalizePoints(multiples)

	table := &pointTable{multiples: make([]affineAddend, len(multiples)*laneCount), digitBits: digitBits}
	for index := range multiples {
		c.addend.setPoints(&multiples[index])
		for lane := range laneCount {
			*table.getMultiple(index/multipleCount*laneCount+lane, index%multipleCount+1) = affineAddend{
				yPlusX:  c.addend.yPlusX.reduceLane(lane),
				yMinusX: c.addend.yMinusX.reduceLane(lane),
				twiceDT: c.addend.twiceDT.reduceLane(lane),
			}
		}
	}
	return table
}

// getMultiple returns the point times magnitude · 2^(position · digitBits).
func (t *pointTable) getMultiple(position, magnitude int) *affineAddend {
	if magnitude == 0 {
		return identityAddend
	}
	return &t.multiples[position<<(t.digitBits-1)+magnitude-1]
}
