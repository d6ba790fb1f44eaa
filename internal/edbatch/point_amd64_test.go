//go:build !purego

package edbatch

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func addNumbers(left, right *big.Int) *big.Int      { return new(big.Int).Add(left, right) }
func subtractNumbers(left, right *big.Int) *big.Int { return new(big.Int).Sub(left, right) }
func multiplyNumbers(left, right *big.Int) *big.Int { return new(big.Int).Mul(left, right) }

// compareCoordinates takes the values e, f, g and h of RFC 8032, from which an addition and a doubling both end.
func compareCoordinates(t *testing.T, actual *points, lane int, e, f, g, h *big.Int) {
	for coordinate, expected := range map[*elements]*big.Int{
		&actual.x: multiplyNumbers(e, f), &actual.y: multiplyNumbers(g, h), &actual.z: multiplyNumbers(f, g), &actual.t: multiplyNumbers(e, h),
	} {
		difference := subtractNumbers(expected, convertLane(coordinate, lane))
		require.Zero(t, difference.Mod(difference, prime).Sign())
		for _, limb := range coordinate.getLane(lane) {
			require.True(t, limb <= maxResultLimb)
		}
	}
}

// The formulas are polynomials, so their inputs need not lie on the curve. No signature reaches these limbs.
func TestPointFormulasAgreeWithBigIntegersAtTheirBounds(t *testing.T) {
	requireIFMA(t)
	random := rand.New(rand.NewPCG(1, 2))
	drawResult := func() elements { return *drawElements(random, maxResultLimb) }
	drawOperand := func() elements { return *drawElements(random, 1<<52-1) }
	scratch := new(calculator)
	for range 1000 {
		left := points{drawResult(), drawResult(), drawResult(), drawResult()}
		right := addends{drawOperand(), drawOperand(), drawOperand(), drawOperand()}
		sum, doubled := left, left
		addPoints(scratch, &sum, &sum, &right)
		affineSum := left
		addAffinePoints(scratch, &affineSum, &affineSum, &affineAddends{right.yPlusX, right.yMinusX, right.twiceDT})
		for lane := range laneCount {
			x, y, z := convertLane(&left.x, lane), convertLane(&left.y, lane), convertLane(&left.z, lane)
			a := multiplyNumbers(subtractNumbers(y, x), convertLane(&right.yMinusX, lane))
			b := multiplyNumbers(addNumbers(y, x), convertLane(&right.yPlusX, lane))
			c := multiplyNumbers(convertLane(&left.t, lane), convertLane(&right.twiceDT, lane))
			d := multiplyNumbers(z, convertLane(&right.twiceZ, lane))
			compareCoordinates(t, &sum, lane, subtractNumbers(b, a), subtractNumbers(d, c), addNumbers(d, c), addNumbers(b, a))
			d = addNumbers(z, z)
			compareCoordinates(t, &affineSum, lane, subtractNumbers(b, a), subtractNumbers(d, c), addNumbers(d, c), addNumbers(b, a))

			scratch.doubleLane(&doubled, lane, lane, 1)
			a, b, c = multiplyNumbers(x, x), multiplyNumbers(y, y), multiplyNumbers(z, addNumbers(z, z))
			g, h := subtractNumbers(a, b), addNumbers(a, b)
			compareCoordinates(t, &doubled, lane, subtractNumbers(h, multiplyNumbers(addNumbers(x, y), addNumbers(x, y))), addNumbers(c, g), g, h)
		}
	}
}
