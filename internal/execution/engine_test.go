package execution

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func signAsMember(body *pb.TransactionBody) { body.Account = member[:] }
func targetMember(body *pb.TransactionBody) { body.Target = member[:] }

func TestRoleChangeAppliesWithinRound(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	const increment = `{"key":"k","delta":1}`
	require.Equal(t, []string{"forbidden", `{"changed":true}`, `{"changed":false}`, `{"value":1}`, `{"changed":true}`, `{"changed":false}`, "forbidden"}, r.executeRound(
		r.newTransaction("increment", increment, signAsMember),
		r.newTransaction("grant_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("grant_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("increment", increment, signAsMember),
		r.newTransaction("revoke_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("revoke_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("increment", increment, signAsMember),
	))
}

func TestTransactionExecutesAtMostOnce(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	succeeding, failing := r.newTransaction("increment", `{"key":"k","delta":1}`), r.newTransaction("increment", `{}`)
	require.Equal(t, []string{`{"value":1}`, "invalid_args"}, r.executeRound(succeeding, failing, succeeding, failing))
	for range 30 {
		require.Empty(t, r.executeRound(succeeding, failing))
		r.timeUnixMs += 30_000
	}
}

func TestRoleMethodChecksInOrder(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	omitTarget := func(body *pb.TransactionBody) { body.Target = nil }
	require.Equal(t, "unknown_method", r.executeCall("Grant_role", "?", signAsMember))
	require.Equal(t, "invalid_args", r.executeCall("grant_role", `{"role":"admin"}`, signAsMember, omitTarget))
	require.Equal(t, "invalid_args", r.executeCall("grant_role", `{"role":""}`, signAsMember))
	require.Equal(t, "forbidden", r.executeCall("revoke_role", `{"role":"admin"}`, signAsMember, targetMember))
	require.Equal(t, "self_revoke", r.executeCall("revoke_role", `{"role":"admin"}`))
	for account, expected := range map[protocol.PublicKey]bool{admin: true, member: false, {}: false} {
		hasRole, err := HasAnyRole(r.state, account)
		require.NoError(t, err)
		require.Equal(t, expected, hasRole)
	}
}

func (r *testRuntime) newExpiringTransaction(lifetimeMs int64) *protocol.Transaction {
	return r.newTransaction("none", "{}", func(body *pb.TransactionBody) { body.ExpiryUnixMs = r.timeUnixMs + lifetimeMs })
}

// A proof of non-execution relies on exactly this retention.
func TestExecutedIDIsKeptUntilThePruningTime(t *testing.T) {
	maxLifetimeMs := protocol.MaxTransactionLifetime.Milliseconds()
	rapid.Check(t, func(rt *rapid.T) {
		r := newBuiltinRuntime(t, "kv")
		var executed []*protocol.Transaction
		for range 20 {
			r.timeUnixMs += rapid.SampledFrom([]int64{0, 1, 50_000, 1 << 16, 400_000, 1e10}).Draw(rt, "pause")
			lifetimeMs := rapid.Int64Range(-1, maxLifetimeMs+1).Draw(rt, "lifetime")
			transaction := r.newExpiringTransaction(lifetimeMs)
			hasOutcome := len(r.executeRound(transaction)) == 1
			require.Equal(rt, lifetimeMs >= 0 && lifetimeMs <= maxLifetimeMs, hasOutcome)
			if hasOutcome {
				executed = append(executed, transaction)
			}
			for _, earlier := range executed {
				isKept, err := IsExecuted(r.state, earlier)
				require.NoError(rt, err)
				require.Equal(rt, earlier.Body.ExpiryUnixMs >= protocol.ComputePruningTime(r.timeUnixMs), isKept)
			}
		}
	})
}

func TestRoundStopsAtItsDataLimit(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	var appends []*protocol.Transaction
	for index := range 200 {
		r.executeCall("put", fmt.Sprintf(`{"key":"%d","value":"%s"}`, index, strings.Repeat("v", 65_000)))
		appends = append(appends, r.newTransaction("append", fmt.Sprintf(`{"key":"%d","value":"w"}`, index)))
	}
	answers := r.executeRound(appends...)
	require.Less(t, len(answers), len(appends))
	require.True(t, r.parent.Output.Full)
	require.Equal(t, slices.Repeat([]string{`{"length":65001}`}, len(appends)), append(answers, r.executeRound(appends...)...))
	require.False(t, r.parent.Output.Full)
}

func TestSkippedTransactionsDoNotFillARound(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.MaxBatchTransactions = 2
	r.executeRound(r.newExpiringTransaction(0), r.newExpiringTransaction(-1))
	require.False(t, r.parent.Output.Full)
	r.executeRound(r.newExpiringTransaction(0), r.newExpiringTransaction(0))
	require.True(t, r.parent.Output.Full)
}

var errDisk = errors.New("disk failure")

// interceptedState calls intercept before every read of an application's rows.
type interceptedState struct {
	store.Reader
	intercept func() error
}

func (s interceptedState) Get(key []byte) ([]byte, bool, error) {
	if key[0] == protocol.ApplicationSpace {
		return nil, false, s.intercept()
	}
	return s.Reader.Get(key)
}

func (s interceptedState) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	if keys.Start[0] == protocol.ApplicationSpace {
		return s.intercept()
	}
	return s.Reader.Scan(keys, visit)
}

func TestStoreFailureIsNoOutcome(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	executeWith := func(intercept func() error) error {
		_, err := r.engine.ExecuteRound(t.Context(), interceptedState{r.state, intercept}, r.parent, r.newProposal(), []*protocol.Transaction{r.newTransaction("delete", `{"key":"k"}`)})
		return err
	}
	require.ErrorIs(t, executeWith(func() error { return errDisk }), errDisk)
	require.PanicsWithError(t, errDisk.Error(), func() { _ = executeWith(func() error { panic(errDisk) }) })
}

// failingScanState fails every scan, including those of roles.
type failingScanState struct{ interceptedState }

func (s failingScanState) Scan(protocol.KeyRange, func(key, value []byte) bool) error {
	return s.intercept()
}

func TestScanFailureInAnyKeySpaceIsNoOutcome(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = engineVersion
		r.grantRoles("writer")
		executeWith := func(intercept func() error) error {
			state := failingScanState{interceptedState{r.state, intercept}}
			_, err := r.engine.ExecuteRound(t.Context(), state, r.parent, r.newProposal(), []*protocol.Transaction{r.newTransaction("delete", `{"key":"k"}`)})
			return err
		}
		require.ErrorIs(t, executeWith(func() error { return errDisk }), errDisk)
		require.PanicsWithError(t, errDisk.Error(), func() { _ = executeWith(func() error { panic(errDisk) }) })
	})
}

func TestLaterEngineVersionIsRefused(t *testing.T) {
	descriptor := newBuiltinRuntime(t, "kv").engine.descriptor
	descriptor.EngineVersion = protocol.LatestEngineVersion + 1
	expected := fmt.Sprintf("needs engine_version=%d", descriptor.EngineVersion)
	_, err := Load(testChain, descriptor)
	require.ErrorContains(t, err, expected)
	_, err = LoadWasm(testChain, descriptor, nil)
	require.ErrorContains(t, err, expected)
}

func TestKeyOfSmallOrderGetsNoRoleAndSignsNothing(t *testing.T) {
	var smallOrderKey protocol.PublicKey
	setTarget := func(body *pb.TransactionBody) { body.Target = smallOrderKey[:] }
	r := newBuiltinRuntime(t, "kv")
	forged := r.newTransaction("increment", incrementArgs)
	forged.Body.Account = smallOrderKey[:]
	forged.Signed.Body = protocol.Marshal(forged.Body)
	batch := protocol.EncodeBatch(r.entropy[:], []*protocol.Transaction{forged})

	r.engine.descriptor.EngineVersion = 1
	require.JSONEq(t, `{"changed":true}`, r.executeCall("grant_role", `{"role":"writer"}`, setTarget))
	_, err := testChain.DecodeBatch(r.engine.descriptor, batch)
	require.NoError(t, err)

	r.engine.descriptor.EngineVersion = 2
	require.Equal(t, "invalid_args", r.executeCall("grant_role", `{"role":"writer"}`, setTarget))
	require.JSONEq(t, `{"changed":true}`, r.executeCall("revoke_role", `{"role":"writer"}`, setTarget))
	_, err = testChain.DecodeBatch(r.engine.descriptor, batch)
	require.ErrorContains(t, err, "small order")
}
