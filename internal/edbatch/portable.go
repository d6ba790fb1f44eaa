package edbatch

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// expandedKeyCount bounds each process-wide cache of decompressed keys, about 1.5 KiB each.
const expandedKeyCount = 8192

// lru.New fails only for a size below 1.
var expandedKeys, _ = lru.New[curve.CompressedEdwardsY, *curve.ExpandedEdwardsPoint](expandedKeyCount)

func (e *equation) evaluatePortably() bool {
	keys := make([]*curve.ExpandedEdwardsPoint, len(e.keys))
	for index := range e.keys {
		if keys[index] = expandKey(&e.keys[index].point); keys[index] == nil {
			return false
		}
	}
	storage := make([]curve.EdwardsPoint, len(e.nonces))
	nonces := make([]*curve.EdwardsPoint, len(e.nonces))
	for index := range e.nonces {
		var err error
		if nonces[index], err = storage[index].SetCompressedY(&e.nonces[index].point); err != nil {
			return false
		}
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(listFactors(e.keys), keys, listFactors(e.nonces), nonces).IsSmallOrder()
}

// expandKey returns nil for an invalid encoding.
func expandKey(key *curve.CompressedEdwardsY) *curve.ExpandedEdwardsPoint {
	if expanded, isCached := expandedKeys.Get(*key); isCached {
		return expanded
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY(key)
	if err != nil {
		return nil
	}
	expanded := curve.NewExpandedEdwardsPoint(point)
	expandedKeys.Add(*key, expanded)
	return expanded
}

func listFactors(terms []term) []*scalar.Scalar {
	factors := make([]*scalar.Scalar, len(terms))
	for index := range terms {
		factors[index] = &terms[index].factor
	}
	return factors
}
