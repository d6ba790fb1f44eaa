//go:build !purego

package edbatch

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/edbatch/mulx"
)

// cacheKeyTables makes every valid key of entries frequent.
func cacheKeyTables(entries []Entry) {
	for _, entry := range entries {
		for range usesBeforeTable + 1 {
			if hasIFMA {
				vectorTables.findKeyTable(entry)
			}
			if mulx.IsSupported {
				registerTables.findKeyTable(entry)
			}
		}
	}
}

func requireIFMA(tb testing.TB) {
	if !hasIFMA {
		tb.Skip("the processor lacks AVX-512 IFMA")
	}
}

// runWithEachConfirmer passes test each implementation of confirmByTables that the processor supports.
func runWithEachConfirmer(t *testing.T, test func(t *testing.T, listConfirmations func([]Entry) []bool)) {
	for name, confirmer := range map[string]struct {
		isSupported bool
		confirm     func([]Entry, []bool)
	}{"vectors": {hasIFMA, confirmInVectors}, "registers": {mulx.IsSupported, confirmInRegisters}} {
		t.Run(name, func(t *testing.T) {
			if !confirmer.isSupported {
				t.Skip("the processor lacks the instructions")
			}
			test(t, func(entries []Entry) []bool {
				verdicts := make([]bool, len(entries))
				confirmer.confirm(entries, verdicts)
				return verdicts
			})
		})
	}
}

// requireSoundConfirmations covers the tables that VerifyEach passes over on a processor with IFMA.
func requireSoundConfirmations(t *testing.T, entries []Entry, expectedVerdicts []bool) {
	if !mulx.IsSupported {
		return
	}
	verdicts := make([]bool, len(entries))
	confirmInRegisters(entries, verdicts)
	for index, isConfirmed := range verdicts {
		require.True(t, expectedVerdicts[index] || !isConfirmed, "index=%d", index)
	}
}

func TestTablesConfirmExactlyTheValidEntriesOfEveryGroupSize(t *testing.T) {
	entries := signEntries(2000, 23)
	cacheKeyTables(entries)
	runWithEachConfirmer(t, func(t *testing.T, listConfirmations func([]Entry) []bool) {
		require.Equal(t, -1, slices.Index(listConfirmations(entries), false))
		for entryCount := 1; entryCount <= 23; entryCount++ {
			for changedIndex, entry := range entries[:entryCount] {
				expected := slices.Repeat([]bool{true}, entryCount)
				expected[changedIndex] = false
				entry.Message[0] ^= 1
				require.Equal(t, expected, listConfirmations(entries[:entryCount]))
				entry.Message[0] ^= 1
			}
		}
	})
}

func TestNonceWithTheOtherSignIsRefused(t *testing.T) {
	secret, nonce := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890)
	for signBit, expected := range map[byte]bool{0: true, 0x80: false} {
		entry := Entry{
			PublicKey: encodePoint(curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, secret)),
			Signature: slices.Concat(encodePoint(curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, nonce)), make([]byte, 32)),
		}
		entry.Signature[pointSize-1] ^= signBit
		challenge := hashChallenge(entry)
		response, err := scalar.NewFromBytesModOrderWide(challenge[:])
		require.NoError(t, err)
		require.NoError(t, response.Add(response.Mul(response, secret), nonce).ToBytes(entry.Signature[pointSize:]))
		require.Equal(t, expected, compareVerdicts(t, []Entry{entry}))
	}
}

func TestOnlyAFrequentKeyGetsATable(t *testing.T) {
	runWithEachConfirmer(t, func(t *testing.T, listConfirmations func([]Entry) []bool) {
		publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
		require.NoError(t, err)
		entries := []Entry{{PublicKey: publicKey, Signature: ed25519.Sign(privateKey, nil)}}
		for range usesBeforeTable {
			require.Equal(t, []bool{false}, listConfirmations(entries))
		}
		require.Equal(t, []bool{true}, listConfirmations(entries))
	})
}

func BenchmarkBuildKeyTable(b *testing.B) {
	requireIFMA(b)
	for b.Loop() {
		require.NotNil(b, buildPointTable(*curve.ED25519_BASEPOINT_COMPRESSED, keyDigitBits))
	}
}

// BenchmarkColdTables cycles through as many keys as a validator knows, whose tables exceed the processor's caches.
func BenchmarkColdTables(b *testing.B) {
	entries := signEntries(36864, 600)
	cacheKeyTables(entries[:600])
	for _, entryCount := range []int{1, 9, 64} {
		b.Run(fmt.Sprint("signatures=", entryCount), func(b *testing.B) {
			for start := 0; b.Loop(); start = (start + entryCount) % len(entries) {
				require.False(b, slices.Contains(VerifyEach(entries[start:start+entryCount]), false))
			}
		})
	}
}
