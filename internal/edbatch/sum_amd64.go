//go:build !purego

package edbatch

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"
)

// A factor is written with signed digits in radix 16. A word of it has one digit for each lane.
const (
	digitBits       = 4
	wordBits        = laneCount * digitBits
	scalarWordCount = 8 * scalar.ScalarSize / wordBits
	// zeroWord is the encoding of eight digits 0.
	zeroWord = 0x88888888
)

var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// summation adds terms by Straus's method, with one position of a digit in each lane. Its memory does not depend on
// the number of terms. Its size is a multiple of 64 bytes and it holds no pointer, so it is aligned to a cache line.
type summation struct {
	calculator
	// columns holds, by word and lane, the sum of every point times its digit at that position.
	columns [scalarWordCount]points
	matrix  [laneCount]addends
	total   points
}

var summations = sync.Pool{New: func() any { return new(summation) }}

func (e *equation) evaluate() bool {
	if !hasIFMA {
		return e.evaluatePortably()
	}
	sum := summations.Get().(*summation)
	defer summations.Put(sum)
	for word := range sum.columns {
		sum.columns[word] = *identity
	}
	e.terms = append(append(e.terms[:0], e.keys...), e.nonces...)
	for group := range slices.Chunk(e.terms, groupSize) {
		if areValid := sum.decodePoints(group); !areValid {
			return false
		}
		for index := range group {
			if index%laneCount == 0 {
				sum.computeMultiples(&sum.decoded[index/laneCount])
			}
			for column, word := range encodeWords(&group[index].factor) {
				sum.addWord(&sum.columns[column], &sum.matrix[index%laneCount], word)
			}
		}
	}
	sum.combineDigits()
	sum.combineWords()
	return sum.hasSmallOrder()
}

// computeMultiples sets each entry of matrix to the multiples 1 to 8 of one lane of current, which it overwrites.
func (s *summation) computeMultiples(current *points) {
	s.matrix[0].setPoints(current)
	for index := 1; index < len(s.matrix); index++ {
		addPoints(&s.calculator, current, current, &s.matrix[0])
		s.matrix[index].setPoints(current)
	}
	transposeAddends(&s.matrix)
}

// encodeWords adds 8 to every digit of a factor below 2²⁵⁴. Each digit of the result less 8 lies in [-8, 7].
func encodeWords(factor *scalar.Scalar) (words [scalarWordCount]uint32) {
	var encoded [scalar.ScalarSize]byte
	_ = factor.ToBytes(encoded[:]) // It fails only for another length.
	var sum uint64
	for index := range words {
		sum = sum>>wordBits + uint64(binary.LittleEndian.Uint32(encoded[index*wordBits/8:])) + zeroWord
		words[index] = uint32(sum)
	}
	return words
}

// addWord adds to each lane of column the multiple that its digit of an encoded word names.
func (s *summation) addWord(column *points, multiples *addends, word uint32) {
	// So the upper half of a weight costs nothing.
	if word == zeroWord {
		return
	}
	var digits [laneCount]int8
	for lane := range digits {
		digits[lane] = int8(word>>(lane*digitBits)&15) - 8
	}
	selectMultiples(&s.addend, multiples, &digits)
	addPoints(&s.calculator, column, column, &s.addend)
}

// combineDigits sets each lane of total to the sum of one word's columns, by Horner's rule.
func (s *summation) combineDigits() {
	for word := range s.columns {
		s.matrix[word].setPoints(&s.columns[word])
	}
	transposeAddends(&s.matrix)
	addPoints(&s.calculator, &s.total, identity, &s.matrix[laneCount-1])
	for position := laneCount - 2; position >= 0; position-- {
		s.doublePoints(&s.total, digitBits)
		addPoints(&s.calculator, &s.total, &s.total, &s.matrix[position])
	}
}

// combineWords sets the first lane of total to the sum of all terms, by Horner's rule.
func (s *summation) combineWords() {
	s.addend.setPoints(&s.total)
	for lane := laneCount - 2; lane >= 0; lane-- {
		s.doubleLane(&s.total, lane+1, lane, wordBits)
		addPoints(&s.calculator, &s.total, &s.total, &s.addend)
	}
}

// hasSmallOrder reports whether 8 times the first lane of total is the identity, and overwrites that lane.
func (s *summation) hasSmallOrder() bool {
	const cofactorBits = 3
	s.doubleLane(&s.total, 0, 0, cofactorBits)
	z := s.total.z.reduceLane(0)
	// No point has z = 0, but coordinates that are all 0 would pass the other two comparisons.
	return z != limbs{} && s.total.y.reduceLane(0) == z && s.total.x.reduceLane(0) == limbs{}
}
