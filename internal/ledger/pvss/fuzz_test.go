package pvss

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// A fuzzer cannot forge a proof, so each verifier must accept exactly the valid seeds.

func FuzzVerifyDealing(f *testing.F) {
	r := newRun(f, 4, 0)
	f.Add(0, r.dealings[0])
	zero := make([]byte, r.getDealingSize())
	f.Add(0, zero)
	f.Fuzz(func(t *testing.T, dealer int, dealing []byte) {
		isZeroDealing := r.checkParticipant(dealer) == nil && bytes.Equal(dealing, zero)
		require.Equal(t, isZeroDealing || dealer == 0 && bytes.Equal(dealing, r.dealings[0]), r.VerifyDealing(dealer, dealing) == nil)
	})
}

func FuzzVerifyReveal(f *testing.F) {
	r := newRun(f, 4, 0)
	f.Add(0, r.reveals[0])
	f.Add(0, make([]byte, revealSize))
	f.Fuzz(func(t *testing.T, participant int, reveal []byte) {
		require.Equal(t, participant == 0 && bytes.Equal(reveal, r.reveals[0]), r.VerifyReveal(participant, r.aggregate, reveal) == nil)
	})
}

func FuzzVerifyPossession(f *testing.F) {
	key := NewSecretKey([SeedSize]byte{})
	validKey, validProof := key.PublicBytes(), key.ProvePossession(testContext)
	f.Add(validKey, validProof)
	f.Add(make([]byte, PublicKeySize), make([]byte, proofSize))
	f.Fuzz(func(t *testing.T, publicKey, proof []byte) {
		require.Equal(t, bytes.Equal(publicKey, validKey) && bytes.Equal(proof, validProof), VerifyPossession(testContext, publicKey, proof) == nil)
	})
}
