package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

func TestRangesContainExactlyTheirKeys(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xfe, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		prefix := keys.Draw(t, "prefix")
		stored := protocol.EncodeApplicationRange(protocol.NewPrefixRange(prefix))
		require.False(t, stored.Contains(protocol.EncodeRoleKey(testKey.Public(), "admin")))
		for _, key := range rapid.SliceOfN(keys, 30, 30).Draw(t, "keys") {
			require.Equal(t, bytes.HasPrefix(key, prefix), stored.Contains(protocol.EncodeApplicationKey(key)))
			require.Equal(t, bytes.Equal(key, prefix), protocol.NewPointRange(prefix).Contains(key))
			require.Equal(t, bytes.Equal(key, prefix), protocol.NewPointRange(prefix).EndsWith(key))
		}
	})
}

func TestExecutedIDIsPrunedExactlyBelowThePruningTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timeMs, pruned := rapid.Int64Range(1, 1<<41).Draw(t, "execution_time"), false
		expiryMs := timeMs + rapid.Int64Range(0, protocol.MaxTransactionLifetime.Milliseconds()).Draw(t, "lifetime")
		key := protocol.EncodeExecutedKey(expiryMs, protocol.Hash{1})
		for _, gapMs := range rapid.SliceOfN(rapid.Int64Range(0, 1<<22), 20, 20).Draw(t, "gaps") {
			pruned = pruned || slices.ContainsFunc(protocol.ListPrunedPrefixes(timeMs, timeMs+gapMs), func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
			timeMs += gapMs
			require.Equal(t, expiryMs < protocol.ComputePruningTime(timeMs), pruned)
			require.False(t, pruned && timeMs <= expiryMs+protocol.ExecutedRetention.Milliseconds())
		}
	})
}
