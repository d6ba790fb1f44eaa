//go:build !purego

package mulx

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func requireSupport(tb testing.TB) {
	if !IsSupported {
		tb.Skip("the processor lacks BMI2 or ADX")
	}
}

func convertElement(value element) *big.Int {
	return new(big.Int).SetBits([]big.Word{big.Word(value[0]), big.Word(value[1]), big.Word(value[2]), big.Word(value[3])})
}

// drawElement prefers the words at which carries and borrows begin and end.
func drawElement(random *rand.Rand) (drawn element) {
	for index := range drawn {
		nearZero := random.Uint64N(40)
		drawn[index] = [...]uint64{0, math.MaxUint64, topBit - 1, random.Uint64(), nearZero, ^nearZero}[random.IntN(6)]
	}
	return drawn
}

func TestFieldOperationsAgreeWithBigIntegers(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		left, right := drawElement(random), drawElement(random)
		for _, operation := range []struct {
			name            string
			compute         func(result, left, right *element)
			computeExpected func(result, left, right *big.Int) *big.Int
		}{{"add", addElements, (*big.Int).Add}, {"subtract", subtractElements, (*big.Int).Sub}, {"multiply", multiplyElements, (*big.Int).Mul}} {
			actual := left
			operation.compute(&actual, &actual, &right)
			expected := operation.computeExpected(new(big.Int), convertElement(left), convertElement(right))
			if expected.Mod(expected, prime).Cmp(convertElement(reduceElement(actual))) != 0 {
				t.Fatalf("operation=%s left=%x right=%x: result=%x, expected %x", operation.name, left, right, actual, expected)
			}
		}
	}
}

// The formula is a polynomial, so its inputs need not be points, and can have the words that no signature reaches.
func TestPointAdditionAgreesWithBigIntegersOnExtremeWords(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(3, 4))
	add := func(left, right *big.Int) *big.Int { return new(big.Int).Add(left, right) }
	subtract := func(left, right *big.Int) *big.Int { return new(big.Int).Sub(left, right) }
	multiply := func(left, right *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Mul(left, right), prime) }
	// A second carry or borrow needs operands near 0 or 2²⁵⁶, which independent words rarely form.
	drawOperand := func() element {
		nearZero := random.Uint64N(40)
		const ones = math.MaxUint64
		return [...]element{{nearZero}, {^nearZero, ones, ones, ones}, {^nearZero, ones, ones, topBit - 1}, drawElement(random)}[random.IntN(4)]
	}
	for index := range 20_000 {
		initial := Point{drawOperand(), drawOperand(), drawOperand(), drawOperand()}
		added := addend{drawOperand(), drawOperand(), drawOperand()}
		x, y, z := convertElement(initial.x), convertElement(initial.y), convertElement(initial.z)
		yPlusX, yMinusX := convertElement(added.yPlusX), convertElement(added.yMinusX)
		c, offset := multiply(convertElement(initial.t), convertElement(added.twiceDT)), uintptr(index%2*negationOffset)
		if offset != 0 {
			yPlusX, yMinusX, c = yMinusX, yPlusX, c.Neg(c)
		}
		a, b, d := multiply(subtract(y, x), yMinusX), multiply(add(y, x), yPlusX), add(z, z)
		e, f, g, h := subtract(b, a), subtract(d, c), add(d, c), add(b, a)
		total := initial
		addToPoint(&total, &added, offset)
		expected := []*big.Int{multiply(e, f), multiply(g, h), multiply(f, g), multiply(e, h)}
		for position, actual := range []element{total.x, total.y, total.z, total.t} {
			if expected[position].Cmp(convertElement(reduceElement(actual))) != 0 {
				t.Fatalf("point=%x addend=%x offset=%d position=%d: result=%x, expected %x", initial, added, offset, position, actual, expected[position])
			}
		}
	}
}

func listEncodings(random *rand.ChaCha8) (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	for excess := range byte(19) {
		encodings = append(encodings, [32]byte(slices.Concat([]byte{0xed + excess}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	}
	for range 100 {
		var encoded [32]byte
		_, _ = random.Read(encoded[:])
		encodings = append(encodings, encoded)
	}
	for _, encoded := range encodings {
		encoded[31] ^= 0x80
		encodings = append(encodings, encoded)
	}
	return encodings
}

// Half of the random encodings are invalid, and most of the others have a part of small order.
func TestTablesAgreeWithTheLibraryOnEveryKindOfEncoding(t *testing.T) {
	requireSupport(t)
	random := rand.NewChaCha8([32]byte{})
	for _, encoded := range listEncodings(random) {
		table := BuildTable(&encoded, 4)
		point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
		require.Equal(t, err == nil, table != nil, "encoded=%x", encoded)
		if table == nil {
			continue
		}
		factor, err := scalar.New().SetRandom(random)
		require.NoError(t, err)
		digits := factor.ToRadix16()
		products := []Point{Identity, Identity}
		table.AddMultiple(&products[0], digits[:], 1)
		table.AddMultiple(&products[1], digits[:], -1)
		NormalizePoints(products)
		expected := curve.NewEdwardsPoint().Mul(point, factor)
		for _, product := range products {
			expectedEncoding := [32]byte(*curve.NewCompressedEdwardsY().SetEdwardsPoint(expected))
			require.True(t, product.HasEncoding(&expectedEncoding), "encoded=%x", encoded)
			expectedEncoding[31] ^= 0x80
			require.False(t, product.HasEncoding(&expectedEncoding), "encoded=%x", encoded)
			expected.Neg(expected)
		}
	}
}

func BenchmarkBuildTable(b *testing.B) {
	requireSupport(b)
	for b.Loop() {
		require.NotNil(b, BuildTable((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), 4))
	}
}
