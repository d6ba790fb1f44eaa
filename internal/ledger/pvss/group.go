package pvss

import (
	"crypto/sha3"
	"encoding/binary"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/protocol"
)

// Sizes in bytes.
const (
	pointSize  = curve.CompressedPointSize
	scalarSize = scalar.ScalarSize
	// weightSize gives a false equation in a batch a chance of 2^-128 to pass.
	weightSize = 16
)

type point = curve.RistrettoPoint

// decodePoint accepts only a canonical encoding. RistrettoPoint.UnmarshalBinary is unsuitable:
// it decodes input of a wrong length as the identity.
func decodePoint(encoded []byte) (*point, error) {
	if err := protocol.CheckLength("point", encoded, pointSize); err != nil {
		return nil, err
	}
	decoded, err := new(point).SetCompressed((*curve.CompressedRistretto)(encoded))
	if err != nil {
		return nil, fmt.Errorf("point=%x: %w", encoded, err)
	}
	return decoded, nil
}

// decodeScalar accepts only a canonical encoding.
func decodeScalar(encoded []byte) (*scalar.Scalar, error) {
	decoded, err := scalar.NewFromCanonicalBytes(encoded)
	if err != nil {
		return nil, fmt.Errorf("scalar=%x: %w", encoded, err)
	}
	return decoded, nil
}

func appendPoints(encoded []byte, points ...*point) []byte {
	for _, element := range points {
		var compressed curve.CompressedRistretto
		encoded = append(encoded, compressed.SetRistrettoPoint(element)[:]...)
	}
	return encoded
}

func appendScalars(encoded []byte, scalars ...*scalar.Scalar) []byte {
	for _, element := range scalars {
		encoded = append(encoded, must(element.MarshalBinary())...)
	}
	return encoded
}

// must unwraps the result of a library call that cannot fail for arguments of constant length.
func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// hashStream is the unbounded SHAKE256 output for a domain, a context and further inputs.
type hashStream struct {
	shake *sha3.SHAKE
}

func newHashStream(domain string, context protocol.Hash, inputs ...[]byte) hashStream {
	shake := sha3.NewSHAKE256()
	for _, input := range append([][]byte{[]byte("maren/v1/pvss/" + domain), context[:]}, inputs...) {
		must(shake.Write(encodeNumber(len(input))))
		must(shake.Write(input))
	}
	return hashStream{shake}
}

func encodeNumber(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func (s hashStream) readBytes(count int) []byte {
	output := make([]byte, count)
	must(s.shake.Read(output))
	return output
}

// readPoint returns a uniform point whose discrete logarithm nobody knows.
func (s hashStream) readPoint() *point {
	return must(new(point).SetUniformBytes(s.readBytes(curve.RistrettoUniformSize)))
}

func (s hashStream) readScalar() *scalar.Scalar {
	return must(scalar.NewFromBytesModOrderWide(s.readBytes(scalar.ScalarWideSize)))
}

// readWeight returns a short scalar, whose multiplication costs half as many additions.
func (s hashStream) readWeight() *scalar.Scalar {
	var littleEndian [scalarSize]byte
	must(s.shake.Read(littleEndian[:weightSize]))
	return must(scalar.NewFromBits(littleEndian[:]))
}
