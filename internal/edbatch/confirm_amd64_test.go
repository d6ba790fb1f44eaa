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
)

// cacheKeyTables makes every valid key of entries frequent.
func cacheKeyTables(entries []Entry) {
	for _, entry := range entries {
		if hasIFMA && len(entry.PublicKey) == pointSize {
			for range usesBeforeTable + 1 {
				findKeyTable(curve.CompressedEdwardsY(entry.PublicKey))
			}
		}
	}
}

func requireIFMA(tb testing.TB) {
	if !hasIFMA {
		tb.Skip("the processor lacks AVX-512 IFMA")
	}
}

func listConfirmations(entries []Entry) []bool {
	verdicts := make([]bool, len(entries))
	confirmByTables(entries, verdicts)
	return verdicts
}

func TestTablesConfirmExactlyTheValidEntriesOfEveryGroupSize(t *testing.T) {
	requireIFMA(t)
	entries := signEntries(2000, 23)
	cacheKeyTables(entries)
	require.NotContains(t, listConfirmations(entries), false)
	for entryCount := 1; entryCount <= 23; entryCount++ {
		for changedIndex, entry := range entries[:entryCount] {
			expected := slices.Repeat([]bool{true}, entryCount)
			expected[changedIndex] = false
			entry.Message[0] ^= 1
			require.Equal(t, expected, listConfirmations(entries[:entryCount]))
			entry.Message[0] ^= 1
		}
	}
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
	requireIFMA(t)
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	entries := []Entry{{PublicKey: publicKey, Signature: ed25519.Sign(privateKey, nil)}}
	for range usesBeforeTable {
		require.Equal(t, []bool{false}, listConfirmations(entries))
	}
	require.Equal(t, []bool{true}, listConfirmations(entries))
}

func BenchmarkBuildKeyTable(b *testing.B) {
	requireIFMA(b)
	for b.Loop() {
		require.NotNil(b, buildPointTable(*curve.ED25519_BASEPOINT_COMPRESSED, keyDigitBits))
	}
}

// BenchmarkColdTables cycles through as many keys as a validator knows, whose tables exceed the processor's caches.
func BenchmarkColdTables(b *testing.B) {
	requireIFMA(b)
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
