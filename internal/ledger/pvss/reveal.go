package pvss

import (
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/protocol"
)

// revealSize is the length of a decrypted share Dᵢ and its proof.
const revealSize = pointSize + proofSize

// Reveal decrypts the participant's share of the aggregate and proves the decryption.
// Equal arguments give equal bytes.
func (in *Instance) Reveal(participant int, key *SecretKey, aggregate []byte) ([]byte, error) {
	encrypted, err := in.decodeAggregateShare(aggregate, participant)
	if err != nil {
		return nil, err
	}
	if key.public.Equal(in.publicKeys[participant]) != 1 {
		return nil, fmt.Errorf("public_key=%x is not the key of participant=%d", key.PublicBytes(), participant)
	}
	decrypted := new(point).Mul(encrypted, scalar.New().Invert(key.exponent))
	proof := in.newRevealRelation(participant, encrypted, decrypted).prove(key.exponent)
	return append(appendPoints(nil, decrypted), proof...), nil
}

// VerifyReveal checks that reveal holds the decryption of the participant's share of the aggregate.
func (in *Instance) VerifyReveal(participant int, aggregate, reveal []byte) error {
	encrypted, err := in.decodeAggregateShare(aggregate, participant)
	if err != nil {
		return err
	}
	decrypted, err := decodeRevealedShare(reveal)
	if err != nil {
		return err
	}
	return in.newRevealRelation(participant, encrypted, decrypted).verify(reveal[pointSize:])
}

// newRevealRelation states that PKᵢ = skᵢ·G and ΣEᵢ = skᵢ·Dᵢ.
func (in *Instance) newRevealRelation(participant int, encrypted, decrypted *point) relation {
	return relation{
		domain:  "reveal",
		context: in.context,
		bases:   []*point{curve.RISTRETTO_BASEPOINT_POINT, decrypted},
		images:  []*point{in.publicKeys[participant], encrypted},
	}
}

// RecoverSecret interpolates at least Threshold verified reveals, given by participant, and
// returns the encoded point S. Every such set of reveals gives the same S.
func (in *Instance) RecoverSecret(reveals map[int][]byte) ([]byte, error) {
	if len(reveals) < in.Threshold() {
		return nil, fmt.Errorf("reveal_count=%d is below threshold=%d", len(reveals), in.Threshold())
	}
	coordinates := []*scalar.Scalar{scalar.New()}
	var shares []*point
	for participant, reveal := range reveals {
		if err := in.checkParticipant(participant); err != nil {
			return nil, err
		}
		share, err := decodeRevealedShare(reveal)
		if err != nil {
			return nil, fmt.Errorf("participant=%d: %w", participant, err)
		}
		coordinates, shares = append(coordinates, getCoordinate(participant)), append(shares, share)
	}
	// With the secret's coordinate 0 in front, w₀·S + Σ wᵢ·Dᵢ = 0, in any order of the shares.
	weights := computeBarycentricWeights(coordinates)
	secret := new(point).MultiscalarMulVartime(weights[1:], shares)
	secret.Mul(secret, scalar.New().Invert(weights[0]))
	return appendPoints(nil, secret.Neg(secret)), nil
}

func decodeRevealedShare(reveal []byte) (*point, error) {
	if err := protocol.CheckLength("reveal", reveal, revealSize); err != nil {
		return nil, err
	}
	return decodePoint(reveal[:pointSize])
}
