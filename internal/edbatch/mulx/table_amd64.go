//go:build !purego

package mulx

const (
	scalarBits = 256
	// prefetchDigits is the number of additions that hide the latency of memory.
	prefetchDigits = 6
)

// Table holds, for each position of a signed digit, a point's positive multiples at that position.
type Table struct {
	multiples []addend
	digitBits int
}

// BuildTable returns nil for an invalid encoding. digitBits divides 256, and is at most 8.
func BuildTable(encoded *[32]byte, digitBits int) *Table {
	current, isValid := decodePoint(encoded)
	if !isValid {
		return nil
	}
	bases := make([]Point, scalarBits/digitBits)
	for position := range bases {
		bases[position] = current
		for range digitBits {
			current.doublePoint()
		}
	}
	NormalizePoints(bases)

	multiples := make([]Point, 0, len(bases)<<(digitBits-1))
	for _, multiple := range bases {
		var base addend
		base.setPoint(&multiple)
		multiples = append(multiples, multiple)
		for range 1<<(digitBits-1) - 1 {
			addToPoint(&multiple, &base, 0)
			multiples = append(multiples, multiple)
		}
	}
	NormalizePoints(multiples)

	table := &Table{multiples: make([]addend, len(multiples)), digitBits: digitBits}
	for index := range multiples {
		table.multiples[index].setPoint(&multiples[index])
	}
	return table
}

// AddMultiple adds sign times a multiple of the table's point to total. sign is 1 or -1. digits are those of the factor,
// lowest first, and each has a magnitude of at most 2^(digitBits-1).
func (t *Table) AddMultiple(total *Point, digits []int8, sign int) {
	for position := -prefetchDigits; position < len(digits); position++ {
		if ahead := position + prefetchDigits; ahead < len(digits) && digits[ahead] != 0 {
			fetched, _ := t.selectAddend(ahead, int(digits[ahead]))
			prefetchAddend(fetched)
		}
		if position >= 0 && digits[position] != 0 {
			added, offset := t.selectAddend(position, sign*int(digits[position]))
			addToPoint(total, added, offset)
		}
	}
}

// selectAddend takes a digit other than 0. Its sign is random, so a branch on that would be mispredicted.
func (t *Table) selectAddend(position, digit int) (selected *addend, offset uintptr) {
	signMask := digit >> 8
	return &t.multiples[position<<(t.digitBits-1)+(digit^signMask)-signMask-1], uintptr(signMask & negationOffset)
}
