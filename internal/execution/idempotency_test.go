package execution

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

const incrementArgs = `{"key":"k","delta":1}`

func setKey(key string, firstAttemptUnixMs int64) func(*pb.TransactionBody) {
	return func(body *pb.TransactionBody) {
		keyHash := sha256.Sum256([]byte(key))
		callHash := sha256.Sum256(append([]byte(body.Method), body.Args...))
		body.IdempotencyKey = &pb.IdempotencyKey{KeyHash: keyHash[:], CallHash: callHash[:], FirstAttemptUnixMs: firstAttemptUnixMs}
	}
}

func markTransient(body *pb.TransactionBody) { body.IdempotencyKey.IsTransient = true }

func formatRepetition(transactionID []byte, round uint64) string {
	return fmt.Sprintf("repetition of transaction_id=%x round=%d", transactionID, round)
}

func TestKeyedCallExecutesOnce(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.grantRoles("writer")
		key := setKey("a", r.timeUnixMs)
		first := r.newTransaction("increment", incrementArgs, key)
		repetition := formatRepetition(first.ID[:], 2)
		second := r.newTransaction("increment", incrementArgs, key)
		require.Equal(t, []string{`{"value":1}`, repetition, "key_conflict"},
			r.executeRound(first, second, r.newTransaction("unknown", "{}", key)))
		require.Empty(t, r.executeRound(second), "a repetition records its own ID")
		require.Equal(t, repetition, r.executeCall("increment", incrementArgs, key))
		require.Equal(t, "forbidden", r.executeCall("increment", incrementArgs, key, signAsMember))
		require.JSONEq(t, `{"value":2}`, r.executeCall("increment", incrementArgs))
	}
}

func TestOnlyAnAccountWithARoleStoresTheKeyOfARejectedCall(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.EngineVersion = 2
	newCall := func(key string) *protocol.Transaction {
		return r.newTransaction("increment", incrementArgs, setKey(key, r.timeUnixMs), signAsMember)
	}
	stored := newCall("a")
	require.Equal(t,
		[]string{"forbidden", `{"changed":true}`, "forbidden", formatRepetition(stored.ID[:], 1)},
		r.executeRound(newCall("a"), r.newTransaction("grant_role", `{"role":"other"}`, targetMember), stored, newCall("a")))
	require.Equal(t,
		[]string{`{"changed":true}`, "forbidden", "forbidden", formatRepetition(stored.ID[:], 1)},
		r.executeRound(r.newTransaction("revoke_role", `{"role":"other"}`, targetMember), newCall("b"), newCall("b"), newCall("a")))
}

func TestSuccessfulCallOfAnAccountWithoutARoleExecutesOnce(t *testing.T) {
	openMethod := sdk.NewMethod("", func(_ *sdk.Transaction, args struct{}) (struct{}, error) { return args, nil })
	descriptor := newDescriptor()
	protocol.SetLatestVersions(descriptor)
	r := newTestRuntime(t, newEngine(testChain, descriptor, newBuiltinBackend(builtin{"open": openMethod}), 1))
	newCall := func() *protocol.Transaction {
		return r.newTransaction("open", "{}", setKey("a", r.timeUnixMs), signAsMember)
	}
	first := newCall()
	repetition := formatRepetition(first.ID[:], 1)
	require.Equal(t, []string{"{}", repetition}, r.executeRound(first, newCall()))
	require.Equal(t, []string{repetition}, r.executeRound(newCall()))
}

// The window changes between rounds, as governance can change it.
func TestKeyNeverExecutesTwiceAndLastsItsWindow(t *testing.T) {
	runForEachEngine(t, checkKeyWindow)
}

func checkKeyWindow(t *testing.T, engineVersion uint32) {
	const minWindowMs = 600_000
	rapid.Check(t, func(rt *rapid.T) {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = engineVersion
		r.grantRoles("writer")
		var firstAttempts []int64
		for range 20 {
			r.timeUnixMs += rapid.SampledFrom([]int64{0, 1, 599_999, 600_000, 1_200_000, 4_200_000}).Draw(rt, "pause")
			r.engine.descriptor.KeyWindowMs = rapid.SampledFrom([]int64{minWindowMs, 0, 1e7}).Draw(rt, "window")
			setMaxExpiry := func(body *pb.TransactionBody) { body.ExpiryUnixMs = r.timeUnixMs + 600_000 }
			firstAttempts = append(firstAttempts, r.timeUnixMs+rapid.SampledFrom([]int64{-1000, 0, 600_000}).Draw(rt, "skew"))
			for index, firstAttempt := range firstAttempts {
				setTransience := func(body *pb.TransactionBody) { body.IdempotencyKey.IsTransient = engineVersion >= 3 && index%2 == 0 }
				answer := r.executeCall("increment", incrementArgs, setMaxExpiry, setKey(fmt.Sprint(index), firstAttempt), setTransience)
				switch {
				case index == len(firstAttempts)-1:
					require.Equal(rt, fmt.Sprintf(`{"value":%d}`, index+1), answer)
				case answer == protocol.ErrorKeyWindowExpired:
					require.GreaterOrEqual(rt, r.timeUnixMs-firstAttempt, int64(minWindowMs))
				default:
					require.Contains(rt, answer, "repetition")
				}
			}
		}
	})
}

func TestOldKeysAreDeleted(t *testing.T) {
	runForEachEngine(t, checkKeyDeletion)
}

func checkKeyDeletion(t *testing.T, engineVersion uint32) {
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.EngineVersion = engineVersion
	key := setKey("a", r.timeUnixMs)
	setTransience := func(body *pb.TransactionBody) { body.IdempotencyKey.IsTransient = engineVersion >= 3 }
	require.Equal(t, "forbidden", r.executeCall("increment", incrementArgs, key, setTransience))
	for range 2 {
		r.timeUnixMs += (protocol.DefaultKeyWindow + protocol.MaxTransactionLifetime).Milliseconds()
		r.executeRound()
	}
	require.Equal(t, protocol.ErrorKeyWindowExpired, r.executeCall("increment", incrementArgs, key, setTransience))
	rows, err := readPage(r.state, protocol.NewPrefixRange([]byte{protocol.IdempotencySpace, 0}))
	require.NoError(t, err)
	require.Empty(t, rows.Rows)
}

func TestSuccessorRefusesKeysFromBeforeItsFirstRound(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.InitialStateRoot = make([]byte, protocol.HashSize)
	r.grantRoles("writer")
	require.Equal(t, protocol.ErrorKeyWindowExpired, r.executeCall("increment", incrementArgs, setKey("a", r.timeUnixMs)))
	require.JSONEq(t, `{"value":1}`, r.executeCall("increment", incrementArgs, setKey("b", r.timeUnixMs+1)))
}

func TestKeyedSequenceOfOneAccountExecutesInParallel(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	batch := []*protocol.Transaction{r.newTransaction("increment", incrementArgs)}
	for index := range maxPartitions * minBuiltinPartitionSize {
		args := fmt.Sprintf(`{"key":"row%d","delta":1}`, index)
		batch = append(batch, r.newTransaction("increment", args, setKey(args, r.timeUnixMs), setPredecessor(batch[index])))
	}
	require.Len(t, r.executeRound(batch...), len(batch))
	require.Zero(t, r.engine.penalty)
	require.Len(t, planPartitions(&r.engine.predictor, batch, maxPartitions), maxPartitions)
}
