//go:build !purego

package mulx

import (
	"encoding/binary"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// IsSupported must be true for any other use of the package.
var IsSupported = cpu.X86.HasBMI2 && cpu.X86.HasADX

// element is any number below 2²⁵⁶, which stands for its remainder modulo p = 2²⁵⁵-19. The lowest word is first.
// The output of an operation may be one of its inputs.
type element [4]uint64

const topBit = 1 << 63

var (
	zero, one    = element{}, element{1}
	curveD       = element{0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73}
	sqrtMinusOne = element{0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b}
)

//go:noescape
func addElements(sum, left, right *element)

//go:noescape
func subtractElements(difference, left, right *element)

//go:noescape
func multiplyElements(product, left, right *element)

func decodeElement(encoded *[32]byte) (decoded element) {
	for index := range decoded {
		decoded[index] = binary.LittleEndian.Uint64(encoded[8*index:])
	}
	return decoded
}

// reduceElement returns the remainder below p.
func reduceElement(value element) element {
	// After this, value is below 2²⁵⁵+19. It is at least p exactly if 19 more reach 2²⁵⁵.
	folded := 19 * (value[3] >> 63)
	value[3] &^= topBit
	value = addWord(value, folded)
	if raised := addWord(value, 19); raised[3]&topBit != 0 {
		raised[3] &^= topBit
		return raised
	}
	return value
}

func addWord(value element, word uint64) element {
	for index := range value {
		value[index], word = bits.Add64(value[index], word, 0)
	}
	return value
}

// extendPower sets power to base^(2^count) · factor. power must not be factor.
func extendPower(power, base *element, count int, factor *element) {
	*power = *base
	for range count {
		multiplyElements(power, power, power)
	}
	multiplyElements(power, power, factor)
}

// raiseToRootExponent returns base^((p-5)/8), whose exponent is 2²⁵²-3.
func raiseToRootExponent(base *element) (power element) {
	// onesN is the power whose exponent has N bits, all of them set.
	var ones2, ones4, ones5, ones10, ones20, ones40, ones50, ones100, ones200, ones250 element
	extendPower(&ones2, base, 1, base)
	extendPower(&ones4, &ones2, 2, &ones2)
	extendPower(&ones5, &ones4, 1, base)
	extendPower(&ones10, &ones5, 5, &ones5)
	extendPower(&ones20, &ones10, 10, &ones10)
	extendPower(&ones40, &ones20, 20, &ones20)
	extendPower(&ones50, &ones40, 10, &ones10)
	extendPower(&ones100, &ones50, 50, &ones50)
	extendPower(&ones200, &ones100, 100, &ones100)
	extendPower(&ones250, &ones200, 50, &ones50)
	extendPower(&power, &ones250, 2, base)
	return power
}

// invertElement returns base^(p-2), whose exponent is 8·(2²⁵²-3)+3.
func invertElement(base *element) (inverse element) {
	var cube element
	extendPower(&cube, base, 1, base)
	power := raiseToRootExponent(base)
	extendPower(&inverse, &power, 3, &cube)
	return inverse
}
