package pvss

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/protocol"
)

// Sizes in bytes.
const (
	PublicKeySize = pointSize
	SeedSize      = 32
)

// ErrIdentityKey reports the identity as a public key. A share encrypted to it is lost.
var ErrIdentityKey = errors.New("public key is the identity")

// SecretKey decrypts a participant's shares.
type SecretKey struct {
	seed     [SeedSize]byte
	exponent *scalar.Scalar
	public   *point
}

// NewSecretKey derives a key from a uniformly random seed.
func NewSecretKey(seed [SeedSize]byte) *SecretKey {
	exponent := newHashStream("secret-key", protocol.Hash{}, seed[:]).readScalar()
	return &SecretKey{seed: seed, exponent: exponent, public: new(point).MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, exponent)}
}

// Seed returns the secret from which NewSecretKey derives the key.
func (k *SecretKey) Seed() [SeedSize]byte { return k.seed }

// PublicBytes returns the encoded public key.
func (k *SecretKey) PublicBytes() []byte { return appendPoints(nil, k.public) }

// String omits the secret, so that a formatted key cannot leak into a log.
func (k *SecretKey) String() string { return "SecretKey(" + hex.EncodeToString(k.PublicBytes()) + ")" }

// ProvePossession returns a proof of knowledge of the key that is valid only for context.
func (k *SecretKey) ProvePossession(context protocol.Hash) []byte {
	return newPossessionRelation(context, k.public).prove(k.exponent)
}

// VerifyPossession checks a proof from ProvePossession. Arguments may have any length.
func VerifyPossession(context protocol.Hash, publicKey, proof []byte) error {
	public, err := decodePublicKey(publicKey)
	if err != nil {
		return err
	}
	return newPossessionRelation(context, public).verify(proof)
}

func newPossessionRelation(context protocol.Hash, public *point) relation {
	return relation{domain: "possession", context: context, bases: []*point{curve.RISTRETTO_BASEPOINT_POINT}, images: []*point{public}}
}

func decodePublicKey(encoded []byte) (*point, error) {
	public, err := decodePoint(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode public key: %w", err)
	}
	if public.IsIdentity() {
		return nil, ErrIdentityKey
	}
	return public, nil
}
