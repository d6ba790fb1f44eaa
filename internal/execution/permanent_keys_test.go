package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// passKeyWindow executes the rounds that delete both generations of keys.
func (r *testRuntime) passKeyWindow() {
	for range 2 {
		r.timeUnixMs += (protocol.DefaultKeyWindow + protocol.MaxTransactionLifetime).Milliseconds()
		r.executeRound()
	}
}

func TestKeyOutlastsItsWindow(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.grantRoles("writer")
		first := r.newTransaction("increment", incrementArgs, setKey("a", r.timeUnixMs))
		repetition := formatRepetition(first.ID[:], 2)
		require.Equal(t, []string{`{"value":1}`, repetition},
			r.executeRound(first, r.newTransaction("increment", incrementArgs, setKey("a", r.timeUnixMs), markTransient)))
		r.passKeyWindow()
		// A client that knows of no earlier attempt states the present time.
		require.Equal(t, repetition, r.executeCall("increment", incrementArgs, setKey("a", r.timeUnixMs)))
	}
}

func TestCallThatNeverExecutedDoesSoAfterTheWindow(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	key := setKey("a", r.timeUnixMs)
	r.passKeyWindow()
	require.JSONEq(t, `{"value":1}`, r.executeCall("increment", incrementArgs, key))
}

func TestKeyFromAnEarlierEngineVersionDoesNotExecuteAgain(t *testing.T) {
	for _, version := range []uint32{1, 2} {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = version
		r.grantRoles("writer")
		key := setKey("a", r.timeUnixMs)
		if version == 1 {
			r.executeCall("increment", incrementArgs)
		} else {
			r.executeCall("increment", incrementArgs, key)
		}
		r.engine.descriptor.EngineVersion = 3
		r.timeUnixMs++
		if version == 2 {
			r.passKeyWindow()
		}
		require.Equal(t, protocol.ErrorKeyWindowExpired, r.executeCall("increment", incrementArgs, key), "version=%d", version)
		require.JSONEq(t, `{"value":2}`, r.executeCall("increment", incrementArgs, setKey("b", r.timeUnixMs)))
	}
}

func newOpenRuntime(t *testing.T) *testRuntime {
	openMethod := sdk.NewMethod("", func(_ *sdk.Transaction, args struct{}) (struct{}, error) { return args, nil })
	descriptor := newDescriptor()
	protocol.SetLatestVersions(descriptor)
	return newTestRuntime(t, newEngine(testChain, descriptor, newBuiltinBackend(builtin{"open": openMethod}), 1))
}

func TestKeyOfAnAccountWithoutARoleOutlastsItsWindow(t *testing.T) {
	r := newOpenRuntime(t)
	first := r.newTransaction("open", "{}", setKey("a", r.timeUnixMs), signAsMember)
	require.Equal(t, []string{"{}"}, r.executeRound(first))
	r.passKeyWindow()
	require.Equal(t, formatRepetition(first.ID[:], 1), r.executeCall("open", "{}", setKey("a", r.timeUnixMs), signAsMember))
}

func TestForbiddenCallDoesNotExecuteAfterAGrant(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		permanentKey, transientKey := setKey("a", r.timeUnixMs), setKey("b", r.timeUnixMs)
		permanent := r.newTransaction("increment", incrementArgs, permanentKey, signAsMember)
		transient := r.newTransaction("increment", incrementArgs, transientKey, markTransient, signAsMember)
		require.Equal(t, []string{"forbidden", "forbidden"}, r.executeRound(permanent, transient))
		r.executeCall("grant_role", `{"role":"writer"}`, targetMember)
		require.Equal(t, formatRepetition(transient.ID[:], 1), r.executeCall("increment", incrementArgs, transientKey, markTransient, signAsMember))
		r.passKeyWindow()
		require.Equal(t, formatRepetition(permanent.ID[:], 1), r.executeCall("increment", incrementArgs, setKey("a", r.timeUnixMs), signAsMember))
	}
}
