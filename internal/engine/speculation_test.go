package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestSpeculationKeepsSerialOrder(t *testing.T) {
	t.Parallel()
	r, random := newBuiltinRuntime(t, "kv"), rand.New(rand.NewPCG(1, 2))
	r.grantRoles("writer")
	var transactions []*protocol.Transaction
	var expected []string
	counts := map[int]int{}
	for range 1000 {
		key := random.IntN(700)
		counts[key]++
		transactions = append(transactions, r.newTransaction("increment", fmt.Sprintf(`{"key":"%d","delta":1}`, key)))
		expected = append(expected, fmt.Sprintf(`{"value":%d}`, counts[key]))
	}
	transactions = append(transactions, r.newTransaction("revoke_role", `{"role":"writer"}`), r.newTransaction("delete", `{"key":"unused"}`))
	expected = append(expected, `{"changed":true}`, "forbidden")

	// Slow reads let the workers finish most of the batch before serial execution reaches it.
	effects, err := r.engine.ExecuteRound(t.Context(), &coldState{Reader: r.state}, r.parent, r.newInput(), transactions)
	require.NoError(t, err)
	outcomes, err := protocol.DecodeOutcomes(effects.Outcomes)
	require.NoError(t, err)
	var actual []string
	for _, outcome := range outcomes {
		actual = append(actual, string(outcome.Result)+outcome.Error)
	}
	require.Equal(t, expected, actual)
}
