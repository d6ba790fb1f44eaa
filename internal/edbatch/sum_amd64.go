//go:build !purego

package edbatch

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"
)

// A factor is written with signed digits in radix 16. A weight needs one more for its last carry.
const (
	digitBits        = 4
	weightDigitCount = 8*weightSize/digitBits + 1
	scalarDigitCount = 8 * scalar.ScalarSize / digitBits
)

var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// summation adds terms by Straus's method, with one term in each lane at a time. Its memory does not depend on the
// number of terms. It is large enough that the allocator aligns it to a page.
type summation struct {
	calculator
	// columns holds, for each position of a digit, the sum of every point times its digit there.
	columns        [scalarDigitCount]points
	table          multipleTable
	current, total points
	digits         [scalarDigitCount][laneCount]int8
	// columnCount is the number of columns in use. The others count as the identity.
	columnCount int
}

var summations = sync.Pool{New: func() any { return new(summation) }}

func (e *equation) evaluate() bool {
	if !hasIFMA {
		return e.evaluatePortably()
	}
	sum := summations.Get().(*summation)
	defer summations.Put(sum)
	sum.columnCount = 0
	if areValid := sum.addTerms(e.keys, scalarDigitCount); !areValid {
		return false
	}
	if areValid := sum.addTerms(e.nonces, weightDigitCount); !areValid {
		return false
	}
	sum.combineColumns()
	sum.combineLanes(&sum.total, 1)
	return sum.hasSmallOrder()
}

// addTerms requires factors of at most digitCount digits.
func (s *summation) addTerms(terms []term, digitCount int) (areValid bool) {
	for group := range slices.Chunk(terms, laneCount) {
		if areValid := s.decodePoints(&s.current, group); !areValid {
			return false
		}
		s.buildTable()
		s.loadDigits(group, digitCount)
		for position := range digitCount {
			previous := &s.columns[position]
			if position >= s.columnCount {
				previous = identity
			}
			selectMultiples(&s.addend, &s.table, &s.digits[position])
			s.addPoints(&s.columns[position], previous, &s.addend)
		}
		s.columnCount = max(s.columnCount, digitCount)
	}
	return true
}

// buildTable fills the table with the multiples of current, which it overwrites.
func (s *summation) buildTable() {
	s.table[0].setPoints(identity)
	s.table[1].setPoints(&s.current)
	for multiple := 2; multiple < len(s.table); multiple++ {
		s.addPoints(&s.current, &s.current, &s.table[1])
		s.table[multiple].setPoints(&s.current)
	}
}

// loadDigits leaves earlier digits in the lanes that group does not fill, where they multiply the identity.
func (s *summation) loadDigits(group []term, digitCount int) {
	for lane := range group {
		var encoded [scalar.ScalarSize]byte
		_ = group[lane].factor.ToBytes(encoded[:]) // It fails only for another length.
		// With 8 added to every digit of the factor, each digit less 8 lies in [-8, 7]. No factor is so large that
		// this carries beyond its last digit.
		sum := 0
		for index := range (digitCount + 1) / 2 {
			sum = sum>>8 + int(encoded[index]) + 0x88
			s.digits[2*index][lane] = int8(sum&15) - 8
			s.digits[2*index+1][lane] = int8(sum>>4&15) - 8
		}
	}
}

// combineColumns sets each lane of total to the sum of that lane's terms, by Horner's rule.
func (s *summation) combineColumns() {
	s.total = *identity
	for position := s.columnCount - 1; position >= 0; position-- {
		s.doubleRepeatedly(&s.total, digitBits)
		s.addend.setPoints(&s.columns[position])
		s.addPoints(&s.total, &s.total, &s.addend)
	}
}

// hasSmallOrder reports whether [8]total is the identity, and overwrites total.
func (s *summation) hasSmallOrder() bool {
	const cofactorBits = 3
	s.doubleRepeatedly(&s.total, cofactorBits)
	z := s.total.z.reduceLane(0)
	// No point has z = 0, but coordinates that are all 0 would pass the other two comparisons.
	return z != limbs{} && s.total.y.reduceLane(0) == z && s.total.x.reduceLane(0) == limbs{}
}
