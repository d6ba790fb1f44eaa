package pvss

import (
	"cmp"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/protocol"
)

// proofSize is the length of a challenge and a response.
const proofSize = 2 * scalarSize

// ErrInvalidProof reports a well-formed proof that does not verify.
var ErrInvalidProof = errors.New("proof does not verify")

// relation states that the prover knows one x with images[k] = x·bases[k] for every k. Its
// proof is Schnorr's for one base, and Chaum and Pedersen's DLEQ proof for two.
type relation struct {
	domain        string
	context       protocol.Hash
	bases, images []*point
}

// prove derives the nonce from the witness and the whole statement, so that no two challenges
// ever share a nonce.
func (r relation) prove(witness *scalar.Scalar) []byte {
	nonce := r.hashToScalar("-nonce", appendScalars(nil, witness))
	var announcements []byte
	for _, base := range r.bases {
		announcements = appendPoints(announcements, new(point).Mul(base, nonce))
	}
	challenge := r.hashToScalar("-challenge", announcements)
	return appendScalars(nil, challenge, computeResponse(nonce, challenge, witness))
}

func (r relation) verify(proof []byte) error {
	if err := protocol.CheckLength("proof", proof, proofSize); err != nil {
		return err
	}
	challenge, challengeErr := decodeScalar(proof[:scalarSize])
	response, responseErr := decodeScalar(proof[scalarSize:])
	if err := cmp.Or(challengeErr, responseErr); err != nil {
		return err
	}
	var announcements []byte
	for index, base := range r.bases {
		announcement := new(point).MultiscalarMulVartime([]*scalar.Scalar{response, challenge}, []*point{base, r.images[index]})
		announcements = appendPoints(announcements, announcement)
	}
	if r.hashToScalar("-challenge", announcements).Equal(challenge) != 1 {
		return ErrInvalidProof
	}
	return nil
}

func (r relation) hashToScalar(domainSuffix string, input []byte) *scalar.Scalar {
	return newHashStream(r.domain+domainSuffix, r.context, appendPoints(nil, r.bases...), appendPoints(nil, r.images...), input).readScalar()
}

// computeResponse returns nonce − challenge·witness, so that
// response·base + challenge·image = nonce·base.
func computeResponse(nonce, challenge, witness *scalar.Scalar) *scalar.Scalar {
	response := scalar.New().Mul(challenge, witness)
	return response.Sub(nonce, response)
}
