package execution

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// setTimedKey builds the key as a client does.
func setTimedKey(key string, timeUnixMs int64) func(*pb.TransactionBody) {
	return func(body *pb.TransactionBody) {
		setKey(fmt.Sprint(key, "@", timeUnixMs), timeUnixMs)(body)
		body.IdempotencyKey.IsTransient, body.IdempotencyKey.IsTimed = true, true
	}
}

func TestTimedKeyIsRefusedFromTheEndOfItsWindow(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.grantRoles("writer")
		used, unused := setTimedKey("a", r.timeUnixMs), setTimedKey("b", r.timeUnixMs)
		first := r.newTransaction("increment", incrementArgs, used)
		repetition := formatRepetition(first.ID[:], 2)
		require.Equal(t, []string{`{"value":1}`, repetition, "key_conflict"},
			r.executeRound(first, r.newTransaction("increment", incrementArgs, used), r.newTransaction("unknown", "{}", used)))
		require.Equal(t, "forbidden", r.executeCall("increment", incrementArgs, used, signAsMember))
		r.timeUnixMs += protocol.DefaultKeyWindow.Milliseconds()
		require.Equal(t, repetition, r.executeCall("increment", incrementArgs, used))
		r.timeUnixMs++
		for _, windowMs := range []int64{0, 1e9} {
			r.engine.descriptor.KeyWindowMs = windowMs
			require.Equal(t, protocol.ErrorKeyWindowExpired, r.executeCall("increment", incrementArgs, used))
			require.Equal(t, protocol.ErrorKeyWindowExpired, r.executeCall("increment", incrementArgs, unused))
		}
	}
}

func TestTimedKeyFromTheFutureDoesNotExecute(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	futureUnixMs := r.timeUnixMs + protocol.MaxTransactionLifetime.Milliseconds() + 1
	transaction := r.newTransaction("increment", incrementArgs, setTimedKey("a", futureUnixMs),
		func(body *pb.TransactionBody) { body.ExpiryUnixMs = futureUnixMs })
	require.Empty(t, r.executeRound(transaction))
	transaction.Body.ExpiryUnixMs--
	_, err := testChain.DecodeTransaction("test", &pb.Signed{Body: protocol.Marshal(transaction.Body), Signature: transaction.Signed.Signature})
	require.ErrorContains(t, err, "first_attempt_unix_ms")
}

// Governance changes the window and upgrades the engine between rounds, and every round repeats every key.
func TestKeysOfAllKindsExecuteOnceAcrossUpgrades(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		r := newBuiltinRuntime(t, "kv")
		descriptor := r.engine.descriptor
		descriptor.EngineVersion = rapid.Uint32Range(2, 4).Draw(rt, "engine_version")
		r.grantRoles("writer")
		type usedKey struct {
			setKey      func(*pb.TransactionBody)
			timeUnixMs  int64
			isPermanent bool
			answer      string
		}
		var keys []*usedKey
		setMaxExpiry := func(body *pb.TransactionBody) { body.ExpiryUnixMs = r.timeUnixMs + 600_000 }
		for index := range 20 {
			r.timeUnixMs += rapid.SampledFrom([]int64{0, 1, 65_536, 599_999, 600_000, 1_200_000, 4_200_000}).Draw(rt, "pause")
			descriptor.KeyWindowMs = rapid.SampledFrom([]int64{600_000, 0, 1e7}).Draw(rt, "window")
			descriptor.EngineVersion = min(4, descriptor.EngineVersion+rapid.SampledFrom([]uint32{0, 0, 0, 1, 2}).Draw(rt, "upgrade"))
			key := &usedKey{timeUnixMs: r.timeUnixMs + rapid.SampledFrom([]int64{-1000, 0, 600_000}).Draw(rt, "skew")}
			key.setKey = setTimedKey(fmt.Sprint(index), key.timeUnixMs)
			if rapid.Bool().Draw(rt, "is_untimed") {
				key.setKey, key.isPermanent = setKey(fmt.Sprint(index), key.timeUnixMs), descriptor.EngineVersion >= 3
			}
			batch := []*protocol.Transaction{r.newTransaction("increment", incrementArgs, setMaxExpiry, key.setKey)}
			key.answer = formatRepetition(batch[0].ID[:], r.newInput().Round)
			keys = append(keys, key)
			for _, key := range keys {
				batch = append(batch, r.newTransaction("increment", incrementArgs, setMaxExpiry, key.setKey))
			}
			answers := r.executeRound(batch...)
			require.Equal(rt, fmt.Sprintf(`{"value":%d}`, index+1), answers[0])
			for position, key := range keys {
				answer := answers[1+position]
				if answer == protocol.ErrorKeyWindowExpired && !key.isPermanent && r.timeUnixMs-key.timeUnixMs >= 600_000 {
					key.answer = answer
				}
				require.Equal(rt, key.answer, answer)
			}
		}
	})
}

// The quota has no room for the same number of permanent keys.
func TestTimedKeysUseBoundedState(t *testing.T) {
	const intervalMs, rowBytes = 60_000, 27 + 56 + 16
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.StateQuotaBytes = 2000
	r.grantRoles("writer")
	for index := range 300 {
		r.timeUnixMs += intervalMs
		require.Equal(t, fmt.Sprintf(`{"value":%d}`, index+1), r.executeCall("increment", incrementArgs, setTimedKey("a", r.timeUnixMs)))
		require.LessOrEqual(t, r.measureRows(protocol.TimedKeySpace), (protocol.DefaultKeyWindow.Milliseconds()/intervalMs+4)*rowBytes)
	}
	r.timeUnixMs += 400 * 24 * 3_600_000
	r.executeRound()
	require.Less(t, r.measureRows(protocol.TimedKeySpace), int64(rowBytes))
}
