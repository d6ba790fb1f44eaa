package pvss

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/protocol"
)

// An encoded dealing holds these points for each participant, and then each participant's
// response zᵢ. It carries the announcements instead of the challenge, because only that form
// can be verified in a batch.
const (
	commitmentIndex             = iota // Vᵢ = p(i)·H
	encryptedShareIndex                // Eᵢ = p(i)·PKᵢ
	commitmentAnnouncementIndex        // Aᵢ = rᵢ·H
	shareAnnouncementIndex             // Bᵢ = rᵢ·PKᵢ
	pointsPerShare
)

// ErrInvalidDegree reports shares that lie on no polynomial of degree below the threshold.
var ErrInvalidDegree = errors.New("degree of the shared polynomial is not below the threshold")

// dealtShare is one participant's part of a decoded dealing.
type dealtShare struct {
	points   [pointsPerShare]*point
	response *scalar.Scalar
}

// Deal shares a new random secret. The dealer keeps nothing.
func (in *Instance) Deal(dealer int, random io.Reader) ([]byte, error) {
	if err := in.checkParticipant(dealer); err != nil {
		return nil, err
	}
	seed := make([]byte, SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("read dealing seed: %w", err)
	}
	secrets := newHashStream("dealing-secrets", in.context, encodeNumber(dealer), seed)
	return in.dealPolynomial(dealer, readPolynomial(secrets, in.Threshold()), secrets), nil
}

func (in *Instance) dealPolynomial(dealer int, shared polynomial, secrets hashStream) []byte {
	dealing := make([]byte, 0, in.getDealingSize())
	var shares, nonces []*scalar.Scalar
	for participant, public := range in.publicKeys {
		share, nonce := shared.evaluate(getCoordinate(participant)), secrets.readScalar()
		shares, nonces = append(shares, share), append(nonces, nonce)
		dealing = appendPoints(dealing,
			new(point).Mul(in.commitmentBase, share), new(point).Mul(public, share),
			new(point).Mul(in.commitmentBase, nonce), new(point).Mul(public, nonce))
	}
	challenge := in.computeChallenge(dealer, dealing)
	for participant, share := range shares {
		dealing = appendScalars(dealing, computeResponse(nonces[participant], challenge, share))
	}
	return dealing
}

// computeChallenge hashes every point of a dealing. It covers the dealer, who therefore proves
// knowledge of its own shares and cannot derive a dealing from another dealer's to cancel it.
func (in *Instance) computeChallenge(dealer int, dealing []byte) *scalar.Scalar {
	return newHashStream("dealing-challenge", in.context, encodeNumber(dealer), dealing[:in.getResponsesOffset()]).readScalar()
}

// VerifyDealing checks that every participant can decrypt a share of one polynomial of degree
// below the threshold.
func (in *Instance) VerifyDealing(dealer int, dealing []byte) error {
	if err := cmp.Or(in.checkParticipant(dealer), in.checkDealingSize(dealing)); err != nil {
		return err
	}
	shares := make([]dealtShare, len(in.publicKeys))
	for participant := range shares {
		var err error
		if shares[participant], err = in.decodeShare(dealing, participant); err != nil {
			return fmt.Errorf("share of participant=%d: %w", participant, err)
		}
	}
	// The coefficients depend on the responses too, so the dealer cannot make errors cancel.
	coefficients := newHashStream("dealing-coefficients", in.context, encodeNumber(dealer), dealing)
	if !in.verifyShareProofs(shares, in.computeChallenge(dealer, dealing), coefficients) {
		return ErrInvalidProof
	}
	if !in.verifyDegree(shares, coefficients) {
		return ErrInvalidDegree
	}
	return nil
}

// verifyShareProofs checks one random linear combination of the 2n equations
// Aᵢ = zᵢ·H + c·Vᵢ and Bᵢ = zᵢ·PKᵢ + c·Eᵢ.
func (in *Instance) verifyShareProofs(shares []dealtShare, challenge *scalar.Scalar, coefficients hashStream) bool {
	negateProduct := func(left, right *scalar.Scalar) *scalar.Scalar {
		product := scalar.New().Mul(left, right)
		return product.Neg(product)
	}
	baseCoefficient := scalar.New()
	scalars, points := []*scalar.Scalar{baseCoefficient}, []*point{in.commitmentBase}
	for participant, share := range shares {
		commitmentWeight, shareWeight := coefficients.readWeight(), coefficients.readWeight()
		baseCoefficient.Add(baseCoefficient, negateProduct(commitmentWeight, share.response))
		scalars = append(scalars,
			commitmentWeight, negateProduct(commitmentWeight, challenge),
			shareWeight, negateProduct(shareWeight, challenge), negateProduct(shareWeight, share.response))
		points = append(points,
			share.points[commitmentAnnouncementIndex], share.points[commitmentIndex],
			share.points[shareAnnouncementIndex], share.points[encryptedShareIndex], in.publicKeys[participant])
	}
	return new(point).MultiscalarMulVartime(scalars, points).IsIdentity()
}

// verifyDegree checks that the commitments are orthogonal to a random word of the dual of the
// Reed–Solomon code: Σ wᵢ·m(i)·Vᵢ = 0 for a polynomial m of degree n−t−1.
func (in *Instance) verifyDegree(shares []dealtShare, coefficients hashStream) bool {
	dual := readPolynomial(coefficients, len(shares)-in.Threshold())
	scalars, points := make([]*scalar.Scalar, len(shares)), make([]*point, len(shares))
	for participant, share := range shares {
		value := dual.evaluate(getCoordinate(participant))
		scalars[participant], points[participant] = value.Mul(value, in.dualWeights[participant]), share.points[commitmentIndex]
	}
	return new(point).MultiscalarMulVartime(scalars, points).IsIdentity()
}

func (in *Instance) decodeShare(dealing []byte, participant int) (share dealtShare, err error) {
	for index := range share.points {
		if share.points[index], err = decodePointAt(dealing, participant*pointsPerShare+index); err != nil {
			return share, err
		}
	}
	share.response, err = decodeScalar(dealing[in.getResponsesOffset()+participant*scalarSize:][:scalarSize])
	return share, err
}

// decodePointAt decodes one element of an array of points whose length the caller has checked.
func decodePointAt(encoded []byte, index int) (*point, error) {
	return decodePoint(encoded[index*pointSize:][:pointSize])
}

func (in *Instance) getResponsesOffset() int { return len(in.publicKeys) * pointsPerShare * pointSize }

func (in *Instance) getDealingSize() int {
	return in.getResponsesOffset() + len(in.publicKeys)*scalarSize
}

func (in *Instance) checkDealingSize(dealing []byte) error {
	return protocol.CheckLength("dealing", dealing, in.getDealingSize())
}
