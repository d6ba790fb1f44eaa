package execution

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const rowWasAbsent, rowExisted = `{"existed":false}`, `{"existed":true}`

func formatLargeRow(index int) string {
	return fmt.Sprintf(`{"key":"k%d","value":"%s"}`, index, strings.Repeat("x", 10_000))
}

// setQuotaAndWriters gives admin and member the role that kv needs.
func (r *testRuntime) setQuotaAndWriters(quotaBytes int64) {
	r.grantRoles("writer")
	r.executeCall("grant_role", `{"role":"writer"}`, targetMember)
	r.engine.descriptor.StateQuotaBytes = quotaBytes
}

func (r *testRuntime) measureRows(prefix ...byte) (sizeBytes int64) {
	require.NoError(r.t, r.state.Scan(protocol.NewPrefixRange(prefix), func(key, value []byte) bool {
		sizeBytes += int64(len(key) + len(value))
		return true
	}))
	return sizeBytes
}

func TestQuotaStopsOnlyTheAccountThatFillsTheState(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.setQuotaAndWriters(200_000)
		for range 30 {
			r.executeCall("put", formatLargeRow(99), signAsMember)
		}
		first := r.newTransaction("put", formatLargeRow(0), setKey("first", r.timeUnixMs))
		require.Equal(t, []string{rowWasAbsent}, r.executeRound(first))
		repetition := formatRepetition(first.ID[:], r.parent.Input.Round)
		for index := 1; index < 10; index++ {
			require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(index)))
		}
		require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(10)))
		require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(98), signAsMember))

		r.grantRoles("auditor")
		require.Equal(t, repetition, r.executeCall("put", formatLargeRow(0), setKey("first", r.timeUnixMs)))
		require.JSONEq(t, rowExisted, r.executeCall("put", formatLargeRow(0)), "a replacement adds nothing")
		require.JSONEq(t, rowExisted, r.executeCall("delete", `{"key":"k0"}`, setKey("deletion", r.timeUnixMs)))
		require.JSONEq(t, rowExisted, r.executeCall("delete", `{"key":"k1"}`))
		require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(10)))
		require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(11)))

		r.engine.descriptor.StateQuotaBytes *= 2
		require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(11)))
	}
}

func TestAccountWhoseRowsOthersDeletedIsRefusedOnlyAboveHalfOfTheQuota(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.setQuotaAndWriters(200_000)
	for range 30 {
		require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(99), signAsMember))
		require.JSONEq(t, rowExisted, r.executeCall("delete", `{"key":"k99"}`))
	}
	for index := range 10 {
		require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(index)))
	}
	require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(99), signAsMember))

	require.JSONEq(t, rowExisted, r.executeCall("delete", `{"key":"k0"}`))
	require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(99), signAsMember))
}

func TestGrantsCannotFillTheState(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.setQuotaAndWriters(64_000)
	for index := range 100 {
		r.executeCall("grant_role", fmt.Sprintf(`{"role":"role%d"}`, index))
	}
	require.Less(t, r.measureRows(protocol.RoleSpace), int64(1000))
	require.Equal(t, "quota_exceeded", r.executeCall("grant_role", `{"role":"other"}`))
	require.JSONEq(t, `{"changed":true}`, r.executeCall("revoke_role", `{"role":"writer"}`, targetMember))
}

// Each quota has room for three of that engine version's permanent keys.
func TestCallWhoseKeyHasNoRoomIsRefusedWithItsSuccessors(t *testing.T) {
	checkKeyWithoutRoom(t, 3, 1000)
	checkKeyWithoutRoom(t, 4, 600)
}

func checkKeyWithoutRoom(t *testing.T, engineVersion uint32, quotaBytes int64) {
	const refused = protocol.ErrorKeyQuotaExceeded
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.engine.descriptor.EngineVersion = engineVersion
		r.setQuotaAndWriters(quotaBytes)
		newCall := func(key string, edits ...func(*pb.TransactionBody)) *protocol.Transaction {
			return r.newTransaction("increment", incrementArgs, append([]func(*pb.TransactionBody){setKey(key, r.timeUnixMs)}, edits...)...)
		}
		first := newCall("a")
		r.executeRound(first, newCall("b"), newCall("c"))

		call := newCall("d")
		successor := newCall("e", markTransient, setPredecessor(call))
		require.Equal(t, []string{refused, refused, formatRepetition(first.ID[:], 3), `{"value":4}`, `{"value":5}`},
			r.executeRound(call, successor, newCall("a"), newCall("f", markTransient), newCall("g", signAsMember)))

		r.engine.descriptor.StateQuotaBytes = 0
		require.Equal(t, []string{refused}, r.executeRound(successor, r.newTransaction("increment", incrementArgs, setPredecessor(successor))))
		call = newCall("d")
		require.Equal(t, []string{`{"value":6}`, `{"value":7}`}, r.executeRound(call, newCall("e", markTransient, setPredecessor(call))))
	}
}

func TestAccountsWithoutARoleStoreBoundedKeysAndEvictNone(t *testing.T) {
	const quotaBytes = 640_000
	for _, isTransient := range []bool{false, true} {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.StateQuotaBytes = quotaBytes
		r.grantRoles("writer")
		executeCall := func(account byte, key int) string {
			return r.executeCall("increment", incrementArgs, setKey(fmt.Sprint(key), r.timeUnixMs), func(body *pb.TransactionBody) {
				body.Account = (&protocol.PublicKey{account, 1})[:]
				body.IdempotencyKey.IsTransient = isTransient
			})
		}
		for key := range 100 {
			executeCall(1, key)
		}
		require.Equal(t, protocol.ErrorKeyQuotaExceeded, executeCall(1, 100))
		require.Equal(t, "forbidden", executeCall(2, 0), "one account leaves room for the others")
		for account := range byte(200) {
			executeCall(account, 1)
		}
		require.Less(t, r.measureRows(protocol.IdempotencySpace)+r.measureRows(protocol.PermanentKeySpace)+r.measureRows(protocol.UsageSpace), int64(quotaBytes/minorQuotaDivisor))
		require.Equal(t, protocol.ErrorKeyQuotaExceeded, executeCall(201, 0))
		require.Contains(t, executeCall(2, 0), "repetition")
		require.JSONEq(t, `{"value":1}`, r.executeCall("increment", incrementArgs, setKey("a", r.timeUnixMs)))

		r.passKeyWindow()
		require.Equal(t, isTransient, executeCall(201, 0) == "forbidden", "only transient keys make room")
	}
}
