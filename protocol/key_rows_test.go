package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

func TestTimedKeyPrefixesCoverExactlyTheExpiredBuckets(t *testing.T) {
	const bucketMs = 1 << 16
	rapid.Check(t, func(rt *rapid.T) {
		previousUnixMs := rapid.Int64Range(0, 1<<46).Draw(rt, "previous")
		startUnixMs := previousUnixMs + rapid.Int64Range(0, 1<<46).Draw(rt, "advance")
		prefixes := protocol.ListTimedKeyPrefixes(previousUnixMs, startUnixMs)
		require.True(rt, slices.IsSortedFunc(prefixes, bytes.Compare))
		require.LessOrEqual(rt, len(prefixes), 4*510)
		firstKeptUnixMs := startUnixMs / bucketMs * bucketMs
		inside := rapid.Int64Range(previousUnixMs, startUnixMs).Draw(rt, "time")
		for _, unixMs := range []int64{previousUnixMs, inside, firstKeptUnixMs - 1, firstKeptUnixMs, startUnixMs} {
			if unixMs < max(1, previousUnixMs) {
				continue
			}
			rowKey := testChain.EncodeCompactKey(protocol.KeyIdentity{TimeUnixMs: unixMs})
			require.Equal(rt, unixMs, protocol.DecodeKeyTime(rowKey))
			isDeleted := slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(rowKey, prefix) })
			require.Equal(rt, unixMs < firstKeptUnixMs, isDeleted)
		}
	})
}

func TestHashOfATimedKeyCoversItsTime(t *testing.T) {
	var secret protocol.AccountSecret
	hash := secret.HashTimedKey("kv", "a", 1_800_000_000_000)
	require.NotEqual(t, hash, secret.HashTimedKey("kv", "a", 1_800_000_000_001))
	require.NotEqual(t, hash, secret.HashKey("kv", "a"))
}
