package edbatch

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	pointSize     = curve.CompressedPointSize
	signatureSize = pointSize + scalar.ScalarSize
	// weightSize is the length of a random zᵢ. Its last byte is within lastWeightMask, so that its signed digits
	// need no further byte.
	weightSize     = 16
	lastWeightMask = 0x3f
)

// term is a multiple of a point, whose encoding may be invalid.
type term struct {
	point  curve.CompressedEdwardsY
	factor scalar.Scalar
}

// equation holds if all its points are valid and the sum of its terms has small order.
type equation struct {
	// nonces holds [zᵢ]Rᵢ, whose factors have weightSize bytes.
	nonces []term
	// keys holds the term of the base point, and then one for each distinct key.
	keys []term
	// terms is a buffer for both.
	terms []term

	// keyFactors holds the unreduced factor of each of keys, and keyIndexes their positions.
	keyFactors []productSum
	keyIndexes map[curve.CompressedEdwardsY]int
	weights    []byte
}

var equations = sync.Pool{New: func() any { return newEquation() }}

func newEquation() *equation { return &equation{keyIndexes: map[curve.CompressedEdwardsY]int{}} }

// verifyAll reports whether every signature is valid.
func verifyAll(entries []Entry) bool {
	e := equations.Get().(*equation)
	defer equations.Put(e)
	isWellFormed := e.setEntries(entries)
	return isWellFormed && e.evaluate()
}

func (e *equation) setEntries(entries []Entry) (isWellFormed bool) {
	e.nonces = e.nonces[:0]
	e.keys = append(e.keys[:0], term{point: *curve.ED25519_BASEPOINT_COMPRESSED})
	e.keyFactors = append(e.keyFactors[:0], productSum{})
	clear(e.keyIndexes)
	e.weights = append(e.weights[:0], make([]byte, len(entries)*weightSize)...)
	rand.Read(e.weights)
	for index, entry := range entries {
		if !entry.isWellFormed() {
			return false
		}
		response := entry.Signature[pointSize:]
		weight := (*[weightSize]byte)(e.weights[index*weightSize:])
		weight[weightSize-1] &= lastWeightMask
		challenge := hashChallenge(entry)
		keyIndex := e.addKey(curve.CompressedEdwardsY(entry.PublicKey))
		e.nonces = append(e.nonces, term{point: curve.CompressedEdwardsY(entry.Signature), factor: decodeScalar(weight[:])})
		e.keyFactors[0].addProduct(weight, response)
		e.keyFactors[keyIndex].addProduct(weight, challenge[:])
	}
	for index := range e.keys {
		e.keys[index].factor = e.keyFactors[index].reduceSum()
	}
	e.keys[0].factor.Neg(&e.keys[0].factor)
	return true
}

// addKey returns the position of a key's term, which it creates unless there is one.
func (e *equation) addKey(key curve.CompressedEdwardsY) int {
	index, isKnown := e.keyIndexes[key]
	if !isKnown {
		index = len(e.keys)
		e.keyIndexes[key] = index
		e.keys = append(e.keys, term{point: key})
		e.keyFactors = append(e.keyFactors, productSum{})
	}
	return index
}

// decodeScalar reads a little-endian number below 2²⁵⁵.
func decodeScalar(encoded []byte) (decoded scalar.Scalar) {
	var padded [scalar.ScalarSize]byte
	copy(padded[:], encoded)
	_, _ = decoded.SetBits(padded[:]) // It fails only for another length.
	return decoded
}

func hashChallenge(entry Entry) (challenge [sha512.Size]byte) {
	digest := sha512.New()
	digest.Write(entry.Signature[:pointSize])
	digest.Write(entry.PublicKey)
	digest.Write(entry.Message)
	digest.Sum(challenge[:0])
	return challenge
}
