package execution

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// fuelCounter is an application whose transactions use the same fuel, and no rows.
type fuelCounter struct {
	mutex                         sync.Mutex
	transactionFuel, executedFuel int64
}

func (c *fuelCounter) newRuntime(t *testing.T) *testRuntime {
	application := functionApplication(func(sdk.Host, string) wasm.Result {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.executedFuel += c.transactionFuel
		return wasm.Result{Fuel: c.transactionFuel}
	})
	r := newTestRuntime(t, newEngine(testChain, newDescriptor(), newBuiltinBackend(application), 2))
	r.executeRound()
	return r
}

// executeRound returns the number of outcomes.
func (c *fuelCounter) executeRound(r *testRuntime, transactionCount int, transactionFuel int64) int {
	c.transactionFuel, c.executedFuel = transactionFuel, 0
	transactions := make([]*protocol.Transaction, transactionCount)
	for index := range transactions {
		transactions[index] = r.newTransaction("spin", "{}")
	}
	return len(r.executeRound(transactions...))
}

func TestBatchesBeyondARoundsLimitExecuteOnceAndInParallel(t *testing.T) {
	const fittingCount = 100
	var counter fuelCounter
	r := counter.newRuntime(t)
	counter.executeRound(r, fittingCount/2, protocol.MaxRoundFuel/fittingCount)
	for range 5 {
		require.Equal(t, fittingCount, counter.executeRound(r, 3*fittingCount, protocol.MaxRoundFuel/fittingCount))
		require.True(t, r.parent.Output.Full)
		require.EqualValues(t, protocol.MaxRoundFuel, counter.executedFuel)
		require.Zero(t, r.engine.penalty)
	}
}

func TestManyPartitionsDiscardNoMoreFuelThanFew(t *testing.T) {
	const fittingCount = 100
	var counter fuelCounter
	r := counter.newRuntime(t)
	counter.executeRound(r, fittingCount, 1)
	require.Equal(t, fittingCount, counter.executeRound(r, maxPartitions*fittingCount, protocol.MaxRoundFuel/fittingCount))
	require.Positive(t, r.engine.penalty)
	require.LessOrEqual(t, counter.executedFuel, int64(maxSmallPartitions+1)*protocol.MaxRoundFuel)
}

// After an upgrade, a timed key is also looked up in the generations, but only in those of the parent state.
func TestRemainderIgnoresTheGenerationRowsOfItsOwnRoundForATimedKey(t *testing.T) {
	executeBatch := func(meanUsage usage) []string {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = 3
		r.grantRoles("writer")
		r.engine.descriptor.EngineVersion = 4
		r.timeUnixMs++
		setTimed := func(body *pb.TransactionBody) { body.IdempotencyKey.IsTimed = true }
		setTransience := func(body *pb.TransactionBody) { body.IdempotencyKey.IsTransient = true }
		batch := []*protocol.Transaction{r.newTransaction("increment", incrementArgs, setKey("a", r.timeUnixMs), setTransience)}
		for index := range 20 {
			batch = append(batch, r.newTransaction("increment", fmt.Sprintf(`{"key":"row%d","delta":1}`, index)))
		}
		batch = append(batch, r.newTransaction("increment", incrementArgs, setKey("a", r.timeUnixMs), setTimed))
		r.engine.minPartitionSize, r.engine.meanUsage = 2, meanUsage
		return r.executeRound(batch...)
	}
	serial := executeBatch(usage{fuel: protocol.MaxRoundFuel})
	require.JSONEq(t, `{"value":2}`, serial[len(serial)-1])
	require.Equal(t, serial, executeBatch(usage{fuel: protocol.MaxRoundFuel / 10}))
}

// A quota does not count the prelude's rows, so their deletion in the same round frees nothing.
func TestRevocationOfAPreludesRoleGivesTheSameRootUnderAnyPrediction(t *testing.T) {
	for version := uint32(1); version <= protocol.LatestEngineVersion; version++ {
		executeFirstRound := func(meanUsage usage) []byte {
			r := newBuiltinRuntime(t, "kv")
			r.engine.descriptor.EngineVersion = version
			r.engine.descriptor.Admins = append(r.engine.descriptor.Admins, member[:])
			var batch []*protocol.Transaction
			// The grants conflict, so the prefix is one partition.
			for range 20 {
				batch = append(batch, r.newTransaction("grant_role", `{"role":"writer"}`))
			}
			batch = append(batch, r.newTransaction("revoke_role", `{"role":"admin"}`, func(body *pb.TransactionBody) { body.Target = member[:] }))
			// A competing proposal for round 1 leaves such a meanUsage.
			r.engine.minPartitionSize, r.engine.meanUsage = 2, meanUsage
			require.JSONEq(t, `{"changed":true}`, r.executeRound(batch...)[len(batch)-1])
			return r.parent.Output.StateRoot
		}
		serial := executeFirstRound(usage{fuel: protocol.MaxRoundFuel})
		require.Equal(t, serial, executeFirstRound(usage{fuel: protocol.MaxRoundFuel / 10}), "engine_version=%d", version)
	}
}
