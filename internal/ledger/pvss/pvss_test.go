package pvss

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

var testContext = protocol.NewChain("test").Hash(protocol.DomainBeaconContext)

// run is an honest execution in which the first t participants deal and all reveal.
type run struct {
	*Instance
	keys       []*SecretKey
	publicKeys [][]byte
	dealings   [][]byte
	aggregate  []byte
	reveals    [][]byte
	// expectedSecret is computed from the dealers' polynomials, without any share.
	expectedSecret []byte
}

func newRun(t require.TestingT, participantCount, seed int) *run {
	r, stream := &run{}, newHashStream("test", testContext, encodeNumber(seed))
	for range participantCount {
		key := NewSecretKey([SeedSize]byte(stream.readBytes(SeedSize)))
		r.keys, r.publicKeys = append(r.keys, key), append(r.publicKeys, key.PublicBytes())
	}
	var err error
	r.Instance, err = NewInstance(testContext, r.publicKeys)
	require.NoError(t, err)

	sum := scalar.New()
	for dealer := range r.Threshold() {
		shared := readPolynomial(stream, r.Threshold())
		sum.Add(sum, shared[0])
		r.dealings = append(r.dealings, r.dealPolynomial(dealer, shared, stream))
	}
	r.expectedSecret = appendPoints(nil, new(point).Mul(curve.RISTRETTO_BASEPOINT_POINT, sum))
	r.aggregate, err = r.AggregateDealings(nil, r.dealings...)
	require.NoError(t, err)
	for participant, key := range r.keys {
		reveal, err := r.Reveal(participant, key, r.aggregate)
		require.NoError(t, err)
		r.reveals = append(r.reveals, reveal)
	}
	return r
}

func drawRun(t *rapid.T) *run {
	return newRun(t, rapid.IntRange(4, 13).Draw(t, "participant_count"), rapid.Int().Draw(t, "seed"))
}

func flipBit(encoded []byte, bitIndex int) []byte {
	flipped := bytes.Clone(encoded)
	flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
	return flipped
}

func TestFaultyParticipantsNeitherRecoverNorBlockForAnyCount(t *testing.T) {
	for participantCount := 1; participantCount <= protocol.MaxValidators; participantCount++ {
		faultyCount := 0
		for 3*(faultyCount+1) < participantCount {
			faultyCount++
		}
		if participantCount == 3 {
			faultyCount = 1
		}
		threshold := ComputeThreshold(participantCount)
		require.Equal(t, faultyCount+1, threshold, "participant_count=%d", participantCount)
		require.GreaterOrEqual(t, participantCount-faultyCount, threshold, "participant_count=%d", participantCount)
	}
}

func TestEverySubsetOfThresholdRevealsGivesTheDealtSecret(t *testing.T) {
	for participantCount := 2; participantCount <= 10; participantCount++ {
		r := newRun(t, participantCount, participantCount)
		for subset := range uint(1) << participantCount {
			reveals := map[int][]byte{}
			for participant, reveal := range r.reveals {
				if subset>>participant&1 == 1 {
					reveals[participant] = reveal
				}
			}
			secret, err := r.RecoverSecret(reveals)
			if bits.OnesCount(subset) < r.Threshold() {
				require.ErrorContains(t, err, "below threshold")
				continue
			}
			require.NoError(t, err)
			require.Equal(t, r.expectedSecret, secret, "participant_count=%d subset=%b", participantCount, subset)
		}
	}
}

func TestRandomSubsetsOfHundredRevealsGiveTheDealtSecret(t *testing.T) {
	r := newRun(t, 100, 0)
	rapid.Check(t, func(t *rapid.T) {
		reveals := map[int][]byte{}
		for _, participant := range rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)).Perm(100)[:34] {
			reveals[participant] = r.reveals[participant]
		}
		secret, err := r.RecoverSecret(reveals)
		require.NoError(t, err)
		require.Equal(t, r.expectedSecret, secret)
	})
}

func TestHonestMessagesVerifyAndAggregateInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRun(t)
		for dealer, dealing := range r.dealings {
			require.NoError(t, r.VerifyDealing(dealer, dealing))
		}
		for participant, reveal := range r.reveals {
			require.NoError(t, r.VerifyReveal(participant, r.aggregate, reveal))
		}
		var aggregate []byte
		for _, dealing := range rapid.Permutation(r.dealings).Draw(t, "dealings") {
			aggregate = must(r.AggregateDealings(aggregate, dealing))
		}
		require.Equal(t, r.aggregate, aggregate)
	})
}

// A lower degree would verify too, but would let the faulty participants recover the secret.
func TestDealUsesTheFullDegree(t *testing.T) {
	r := newRun(t, 10, 0)
	dealing := must(r.Deal(0, rand.NewChaCha8([32]byte{})))
	require.NoError(t, r.VerifyDealing(0, dealing))
	require.NotEqual(t, dealing, must(r.Deal(0, rand.NewChaCha8([32]byte{1}))))

	var coordinates []*scalar.Scalar
	var commitments []*point
	for participant := range r.Threshold() {
		coordinates = append(coordinates, getCoordinate(participant))
		commitments = append(commitments, must(r.decodeShare(dealing, participant)).points[commitmentIndex])
	}
	leadingTerm := new(point).MultiscalarMulVartime(computeBarycentricWeights(coordinates), commitments)
	require.False(t, leadingTerm.IsIdentity())
}

// A faulty dealer may choose any polynomial, also zero with zero nonces.
func TestZeroDealingIsValidAndChangesNothing(t *testing.T) {
	r := newRun(t, 4, 0)
	zero := make([]byte, r.getDealingSize())
	require.NoError(t, r.VerifyDealing(3, zero))
	require.Equal(t, r.aggregate, must(r.AggregateDealings(r.aggregate, zero)))
}

func TestDealFailsWithoutRandomness(t *testing.T) {
	_, err := newRun(t, 4, 0).Deal(0, iotest.ErrReader(iotest.ErrTimeout))
	require.ErrorIs(t, err, iotest.ErrTimeout)
}

func TestDealingOfHigherDegreeIsRejected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRun(t)
		stream := newHashStream("test-degree", r.context)
		shared := readPolynomial(stream, rapid.IntRange(r.Threshold()+1, len(r.keys)+1).Draw(t, "coefficient_count"))
		require.ErrorIs(t, r.VerifyDealing(0, r.dealPolynomial(0, shared, stream)), ErrInvalidDealing)
	})
}

func TestDealingWithOneUndecryptableShareIsRejected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRun(t)
		// Encrypting to twice the key doubles one share, and keeps the challenge and the degree right.
		victim, dealer := rapid.IntRange(0, len(r.keys)-1).Draw(t, "participant"), *r.Instance
		dealer.publicKeys = slices.Clone(dealer.publicKeys)
		dealer.publicKeys[victim] = new(point).Add(dealer.publicKeys[victim], dealer.publicKeys[victim])
		require.ErrorIs(t, r.VerifyDealing(0, must(dealer.Deal(0, rand.NewChaCha8([32]byte{})))), ErrInvalidDealing)
	})
}

func TestDealingWithChosenChallengeIsRejected(t *testing.T) {
	r, stream := newRun(t, 7, 0), newHashStream("test-challenge", testContext)
	shared, challenge := readPolynomial(stream, r.Threshold()), r.computeChallenge(0, r.dealings[0])
	var shares []dealtShare
	var points, responses []byte
	for participant, public := range r.Instance.publicKeys {
		commitment := new(point).Mul(r.commitmentBase, shared.evaluate(getCoordinate(participant)))
		wrongShare, response := stream.readPoint(), stream.readScalar()
		factors := []*scalar.Scalar{response, challenge}
		share := dealtShare{response: response, points: [pointsPerShare]*point{
			commitment, wrongShare,
			new(point).MultiscalarMul(factors, []*point{r.commitmentBase, commitment}),
			new(point).MultiscalarMul(factors, []*point{public, wrongShare}),
		}}
		shares, points, responses = append(shares, share), appendPoints(points, share.points[:]...), appendScalars(responses, response)
	}
	require.True(t, r.verifyShares(shares, challenge, stream), "the proofs must hold for the chosen challenge")
	require.ErrorIs(t, r.VerifyDealing(0, slices.Concat(points, responses)), ErrInvalidDealing)
}

func TestMessagesAreBoundToSenderContextAndKeys(t *testing.T) {
	r := newRun(t, 4, 0)
	require.ErrorIs(t, r.VerifyDealing(1, r.dealings[0]), ErrInvalidDealing)
	require.ErrorIs(t, r.VerifyReveal(1, r.aggregate, r.reveals[0]), ErrInvalidProof)
	require.ErrorIs(t, r.VerifyReveal(0, must(r.AggregateDealings(nil, r.dealings[0])), r.reveals[0]), ErrInvalidProof)

	otherContext := protocol.NewChain("other").Hash(protocol.DomainBeaconContext)
	otherKeys := append(slices.Clone(r.publicKeys[:3]), NewSecretKey([SeedSize]byte{}).PublicBytes())
	for _, other := range []*Instance{must(NewInstance(otherContext, r.publicKeys)), must(NewInstance(testContext, otherKeys))} {
		require.ErrorIs(t, other.VerifyDealing(0, r.dealings[0]), ErrInvalidDealing)
		require.ErrorIs(t, other.VerifyReveal(0, r.aggregate, r.reveals[0]), ErrInvalidProof)
	}
}

func TestRevealOfWrongShareIsRejected(t *testing.T) {
	r := newRun(t, 4, 0)
	wrongShare := newHashStream("test-reveal", testContext).readPoint()
	proof := r.newRevealRelation(0, must(r.decodeAggregateShare(r.aggregate, 0)), wrongShare).prove(r.keys[0].exponent)
	require.ErrorIs(t, r.VerifyReveal(0, r.aggregate, append(appendPoints(nil, wrongShare), proof...)), ErrInvalidProof)

	_, err := r.Reveal(0, r.keys[1], r.aggregate)
	require.ErrorContains(t, err, "is not the key of participant=0")
}

func TestAnyFlippedBitIsRejected(t *testing.T) {
	r := newRun(t, 4, 0)
	for bitIndex := range 8 * len(r.dealings[0]) {
		require.Error(t, r.VerifyDealing(0, flipBit(r.dealings[0], bitIndex)), "dealing bit_index=%d", bitIndex)
	}
	for bitIndex := range 8 * revealSize {
		require.Error(t, r.VerifyReveal(0, r.aggregate, flipBit(r.reveals[0], bitIndex)), "reveal bit_index=%d", bitIndex)
	}
	proof := r.keys[0].ProvePossession(testContext)
	for bitIndex := range 8 * proofSize {
		require.Error(t, VerifyPossession(testContext, r.publicKeys[0], flipBit(proof, bitIndex)), "proof bit_index=%d", bitIndex)
	}
}

func TestWrongLengthsAndIndexesAreRejected(t *testing.T) {
	r := newRun(t, 4, 0)
	proof := r.keys[0].ProvePossession(testContext)
	getError := func(_ any, err error) error { return err }
	for _, resize := range []func([]byte) []byte{
		func(encoded []byte) []byte { return encoded[:1] },
		func(encoded []byte) []byte { return encoded[:len(encoded)-1] },
		func(encoded []byte) []byte { return append(bytes.Clone(encoded), 0) },
	} {
		for _, err := range []error{
			r.VerifyDealing(0, resize(r.dealings[0])),
			r.VerifyReveal(0, r.aggregate, resize(r.reveals[0])),
			r.VerifyReveal(0, resize(r.aggregate), r.reveals[0]),
			VerifyPossession(testContext, resize(r.publicKeys[0]), proof),
			VerifyPossession(testContext, r.publicKeys[0], resize(proof)),
			getError(r.AggregateDealings(nil, resize(r.dealings[0]))),
			getError(r.AggregateDealings(resize(r.aggregate), r.dealings[0])),
			getError(r.RecoverSecret(map[int][]byte{0: r.reveals[0], 1: resize(r.reveals[1])})),
			getError(NewInstance(testContext, [][]byte{resize(r.publicKeys[0]), r.publicKeys[1]})),
		} {
			require.ErrorContains(t, err, "size_bytes=")
		}
	}
	for _, participant := range []int{-1, 4} {
		for _, err := range []error{
			r.VerifyDealing(participant, r.dealings[0]),
			r.VerifyReveal(participant, r.aggregate, r.reveals[0]),
			getError(r.Deal(participant, rand.NewChaCha8([32]byte{}))),
			getError(r.Reveal(participant, r.keys[0], r.aggregate)),
			getError(r.RecoverSecret(map[int][]byte{0: r.reveals[0], participant: r.reveals[1]})),
		} {
			require.ErrorContains(t, err, "is outside [0, 4)")
		}
	}
	require.ErrorContains(t, getError(NewInstance(testContext, nil)), "participant_count=0")
}

func TestIdentityKeyIsRejected(t *testing.T) {
	identity := curve.NewRistrettoPoint()
	proof := newPossessionRelation(testContext, identity).prove(scalar.New())
	require.ErrorIs(t, VerifyPossession(testContext, appendPoints(nil, identity), proof), ErrIdentityKey)
	_, err := NewInstance(testContext, [][]byte{NewSecretKey([SeedSize]byte{}).PublicBytes(), appendPoints(nil, identity)})
	require.ErrorIs(t, err, ErrIdentityKey)
}

func TestPossessionProofIsBoundToKeyAndContext(t *testing.T) {
	key, other := NewSecretKey([SeedSize]byte{1}), NewSecretKey([SeedSize]byte{2})
	proof := key.ProvePossession(testContext)
	require.NoError(t, VerifyPossession(testContext, NewSecretKey(key.Seed()).PublicBytes(), proof))
	require.ErrorIs(t, VerifyPossession(testContext, other.PublicBytes(), proof), ErrInvalidProof)
	require.ErrorIs(t, VerifyPossession(protocol.Hash{}, key.PublicBytes(), proof), ErrInvalidProof)
}

func TestFormattedKeyOmitsTheSecret(t *testing.T) {
	key := NewSecretKey([SeedSize]byte{1})
	require.Equal(t, fmt.Sprintf("SecretKey(%x)", key.PublicBytes()), fmt.Sprintf("%+v", key))
}
