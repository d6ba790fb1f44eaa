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

// ErrInvalidDealing reports a well-formed dealing that does not verify.
var ErrInvalidDealing = errors.New("a share proof does not verify, or the degree of the shares is not below the threshold")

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
	if !in.verifyShares(shares, in.computeChallenge(dealer, dealing), coefficients) {
		return ErrInvalidDealing
	}
	return nil
}

// verifyShares checks one random linear combination of the 2n equations Aᵢ = zᵢ·H + c·Vᵢ and
// Bᵢ = zᵢ·PKᵢ + c·Eᵢ and of the degree check Σ cᵢ·Vᵢ = 0, which adds no point to it.
func (in *Instance) verifyShares(shares []dealtShare, challenge *scalar.Scalar, coefficients hashStream) bool {
	multiplyScalars := func(left, right *scalar.Scalar) *scalar.Scalar { return scalar.New().Mul(left, right) }
	codeword, baseCoefficient := in.computeDualCodeword(coefficients.readScalar()), scalar.New()
	scalars, points := []*scalar.Scalar{baseCoefficient}, []*point{in.commitmentBase}
	addTerm := func(coefficient *scalar.Scalar, term *point) {
		scalars, points = append(scalars, coefficient), append(points, term)
	}
	for participant, share := range shares {
		// The announcements are negated instead of their weights, which then stay short.
		weight := coefficients.readWeight()
		addTerm(weight, new(point).Neg(share.points[commitmentAnnouncementIndex]))
		baseCoefficient.Add(baseCoefficient, multiplyScalars(weight, share.response))
		addTerm(scalar.New().Add(multiplyScalars(weight, challenge), codeword[participant]), share.points[commitmentIndex])

		weight = coefficients.readWeight()
		addTerm(weight, new(point).Neg(share.points[shareAnnouncementIndex]))
		addTerm(multiplyScalars(weight, share.response), in.publicKeys[participant])
		addTerm(multiplyScalars(weight, challenge), share.points[encryptedShareIndex])
	}
	return new(point).MultiscalarMulVartime(scalars, points).IsIdentity()
}

// computeDualCodeword returns cᵢ = wᵢ·m(i) for m(x) = (x+offset)^(n−t−1), a word of the dual of the
// Reed–Solomon code. For shares outside the code, Σ cᵢ·p(i) is a nonzero polynomial in offset of
// degree below n, so a random offset misses them with a chance below n/2²⁵². Independent
// coefficients of m would cost n·(n−t) multiplications instead of n·log n.
func (in *Instance) computeDualCodeword(offset *scalar.Scalar) []*scalar.Scalar {
	codeword := make([]*scalar.Scalar, len(in.dualWeights))
	for participant, weight := range in.dualWeights {
		value := computePower(scalar.New().Add(getCoordinate(participant), offset), len(codeword)-in.Threshold()-1)
		codeword[participant] = value.Mul(value, weight)
	}
	return codeword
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
