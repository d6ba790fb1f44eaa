//go:build !purego

package edbatch

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const maxResultLimb = 1<<limbBits + 1<<15 - 1

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func convertLane(value *elements, lane int) *big.Int {
	number := new(big.Int)
	for index := limbCount - 1; index >= 0; index-- {
		number.Lsh(number, limbBits)
		number.Add(number, new(big.Int).SetUint64(value[index][lane]))
	}
	return number
}

// drawElements prefers the limbs at which carries and reductions change.
func drawElements(random *rand.Rand, maxLimb uint64) *elements {
	var drawn elements
	for lane := range laneCount {
		for index := range drawn {
			choices := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxLimb, random.Uint64N(maxLimb)}
			drawn[index][lane] = choices[random.IntN(len(choices))]
			if index > 1 && random.IntN(2) == 0 {
				drawn[index][lane] = drawn[index-1][lane]
			}
		}
	}
	return &drawn
}

func TestFieldOperationsAgreeWithBigIntegersAtTheirBounds(t *testing.T) {
	type operation struct {
		maxLimb uint64
		compute func(result, left, right *elements)
		model   func(result, left, right *big.Int) *big.Int
	}
	operations := map[string]operation{"reduce": {
		maxResultLimb,
		func(result, left, _ *elements) { *result = *left },
		func(result, left, _ *big.Int) *big.Int { return result.Set(left) },
	}}
	if hasIFMA {
		operations["add"] = operation{maxResultLimb, addElements, (*big.Int).Add}
		operations["subtract"] = operation{maxResultLimb, subtractElements, (*big.Int).Sub}
		operations["multiply"] = operation{1<<52 - 1, multiplyElements, (*big.Int).Mul}
		operations["square"] = operation{
			1<<52 - 1,
			func(result, left, right *elements) {
				var powers elementPair
				squareRepeatedly(&powers, &elementPair{*left, *right}, 2)
				subtractElements(result, &powers[0], &powers[1])
			},
			func(result, left, right *big.Int) *big.Int {
				return result.Sub(left.Exp(left, big.NewInt(4), nil), right.Exp(right, big.NewInt(4), nil))
			},
		}
	}
	for name, tested := range operations {
		random := rand.New(rand.NewPCG(1, 2))
		for range 3000 {
			left := drawElements(random, tested.maxLimb)
			right := drawElements(random, tested.maxLimb)
			var result elements
			tested.compute(&result, left, right)
			for lane := range laneCount {
				expected := tested.model(new(big.Int), convertLane(left, lane), convertLane(right, lane))
				actual := convertLane(broadcastLimbs(result.reduceLane(lane)), 0)
				require.Zero(t, expected.Mod(expected, prime).Cmp(actual), name)
				for index := range result {
					require.True(t, result[index][lane] <= maxResultLimb, name)
				}
			}
		}
	}
}
