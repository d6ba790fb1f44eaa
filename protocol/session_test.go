package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

func TestProofWindowHoldsExactlyTheLatestProofs(t *testing.T) {
	type proof struct {
		runtime string
		round   uint64
	}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var window protocol.ProofWindow[proof]
		var sent []proof
		for range 4 * protocol.SessionProofCount {
			next := proof{runtime: []string{"claims", "kv"}[random.IntN(2)], round: random.Uint64N(protocol.SessionProofCount)}
			value, found := window.Get(next.runtime, next.round)
			require.Equal(t, slices.Contains(sent[max(0, len(sent)-protocol.SessionProofCount):], next), found)
			if found {
				require.Equal(t, next, value)
			}
			window.Add(next.runtime, next.round, next)
			sent = append(sent, next)
		}
	})
}
