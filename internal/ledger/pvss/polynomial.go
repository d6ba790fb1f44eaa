package pvss

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// polynomial holds coefficients, the constant term first.
type polynomial []*scalar.Scalar

func readPolynomial(stream hashStream, coefficientCount int) polynomial {
	coefficients := make(polynomial, coefficientCount)
	for index := range coefficients {
		coefficients[index] = stream.readScalar()
	}
	return coefficients
}

func (p polynomial) evaluate(x *scalar.Scalar) *scalar.Scalar {
	value := scalar.New()
	for _, coefficient := range slices.Backward(p) {
		value.Mul(value, x).Add(value, coefficient)
	}
	return value
}

// computePower takes time that depends on the exponent.
func computePower(base *scalar.Scalar, exponent int) *scalar.Scalar {
	power, square := scalar.One(), scalar.New().Set(base)
	for ; exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			power.Mul(power, square)
		}
		square.Mul(square, square)
	}
	return power
}

// getCoordinate returns the x at which a participant's share is evaluated. The secret is at 0.
func getCoordinate(participant int) *scalar.Scalar {
	return scalar.NewFromUint64(uint64(participant) + 1)
}

// computeBarycentricWeights returns wᵢ = 1/∏(xᵢ−xⱼ) over j ≠ i, for k distinct coordinates.
// Σ wᵢ·q(xᵢ) is the coefficient of degree k−1 of the polynomial through q's k values, so it is
// zero for every q of lower degree. The degree check and the interpolation both rest on that.
func computeBarycentricWeights(coordinates []*scalar.Scalar) []*scalar.Scalar {
	weights := make([]*scalar.Scalar, len(coordinates))
	var difference scalar.Scalar
	for index, coordinate := range coordinates {
		weights[index] = scalar.One()
		for otherIndex, other := range coordinates {
			if otherIndex != index {
				weights[index].Mul(weights[index], difference.Sub(coordinate, other))
			}
		}
	}
	scalar.New().BatchInvert(weights)
	return weights
}
