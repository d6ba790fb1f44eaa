package engine

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/store"
	"github.com/maren-ledger/maren/internal/store/storetest"
	"github.com/maren-ledger/maren/internal/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// countingBackend runs the guest process's scheduler on a builtin application, and compares each
// result with that of serial execution.
type countingBackend struct {
	t                              *testing.T
	serial                         builtin
	predictor                      *keyPredictor
	roundTripCount, executionCount int
}

func (b *countingBackend) Execute(tx *sdk.Transaction, method string, args []byte) (wasm.Result, error) {
	b.executionCount++
	return b.serial.Execute(tx, method, args)
}

func (b *countingBackend) newCache(state store.Reader) *rowCache {
	return &rowCache{rows: map[string]*cachedRow{}, fetch: func(request *pb.GuestMessage) (*pb.GuestRows, error) {
		b.roundTripCount++
		answer, err := answerGuest(state, request)
		require.Less(b.t, proto.Size(answer), maxPipeMessageBytes)
		return answer, err
	}}
}

func (b *countingBackend) executeBatch(ctx context.Context, state store.Reader, batch *pb.ExecutionBatch) (*pb.ExecutionResult, error) {
	var executions []*execution
	for range laneCount {
		executions = append(executions, &execution{application: b})
	}
	result, err := executeConcurrently(executions, b.predictor, b.newCache(state), batch)
	require.NoError(b.t, err)
	expected, err := b.serial.executeBatch(ctx, state, batch)
	require.True(b.t, proto.Equal(expected, result))
	return result, err
}

func TestWorkloadNeedsFewRoundTrips(t *testing.T) {
	t.Parallel()
	const batchSize, countedRounds = 400, 10
	for _, application := range bundledApplications {
		r := newBuiltinRuntime(t, application)
		backend := &countingBackend{t: t, serial: r.engine.backend.(builtin), predictor: newKeyPredictor()}
		r.engine.backend = backend
		rounds := slices.Collect(generateRounds(r, application, batchSize, batchSize, 20))
		for index, transactions := range rounds {
			if index == len(rounds)-countedRounds {
				backend.roundTripCount, backend.executionCount = 0, 0
			}
			r.executeRound(transactions...)
		}
		roundTrips, executions := float64(backend.roundTripCount)/countedRounds, float64(backend.executionCount)/countedRounds/batchSize
		t.Logf("application=%s round_trips_per_round=%.1f executions_per_transaction=%.3f", application, roundTrips, executions)
		assert.Less(t, roundTrips, 10.0, application)
		assert.Less(t, executions, 1.02, application)
	}
}

func TestTruncatedAnswerHidesNoRow(t *testing.T) {
	t.Parallel()
	value, log := make([]byte, protocol.MaxValueBytes), &pb.WriteLog{}
	var keys [][]byte
	for index := range 2 * (1 + maxPipeMessageBytes/len(value)) {
		if keys = append(keys, fmt.Appendf(nil, "key-%03d", index)); index%2 == 0 {
			log.Writes = append(log.Writes, &pb.Write{Key: keys[index], Value: value})
		}
	}
	cache := (&countingBackend{t: t}).newCache(storetest.NewMap().Apply(log))
	for _, key := range keys {
		cache.requestRow(key)
	}
	for index, key := range slices.Backward(keys) {
		_, found, err := cache.Get(key)
		require.NoError(t, err)
		require.Equal(t, index%2 == 0, found, "index=%d", index)
	}
}

func FuzzTemplateReproducesItsKey(f *testing.F) {
	for _, args := range []string{`{"site":"s1","day":12,"lot":"l1"}`, `{"site":"s1","day":`, `{"site`, `["s1","12"]`, `"s1" "l1"`, `{"x":{"y":[1]}}`, ""} {
		f.Add(args, "stock/s1/12/l1")
	}
	f.Fuzz(func(t *testing.T, args, key string) {
		p := newKeyPredictor()
		p.parseArguments(&pb.TransactionBody{Account: admin[:], Args: []byte(args)})
		predicted := os.Expand(p.inferTemplate("a"+key), p.getArgument)
		hasAmbiguousName := slices.ContainsFunc(p.arguments, func(a argument) bool {
			return a.name == "" || strings.Contains(a.name, "}") || p.getArgument(a.name) != a.value
		})
		if !hasAmbiguousName && !strings.Contains(key, "$") {
			require.Equal(t, "a"+key, predicted)
		}
	})
}
