package execution

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotaStopsOnlyTheAccountThatFillsTheState(t *testing.T) {
	for name, r := range map[string]*testRuntime{"builtin": newBuiltinRuntime(t, "kv"), "wasm": newWasmRuntime(t, "kv")} {
		t.Run(name, func(t *testing.T) { checkStateQuota(t, r) })
	}
}

func formatLargeRow(index int) string {
	return fmt.Sprintf(`{"key":"k%d","value":"%s"}`, index, strings.Repeat("x", 10_000))
}

func checkStateQuota(t *testing.T, r *testRuntime) {
	const created, replaced = `{"existed":false}`, `{"existed":true}`
	r.engine.descriptor.StateQuotaBytes = 200_000
	r.grantRoles("writer")
	r.executeCall("grant_role", `{"role":"writer"}`, targetMember)
	for range 100 {
		r.executeCall("put", formatLargeRow(99), signAsMember)
	}
	for index := range 10 {
		require.JSONEq(t, created, r.executeCall("put", formatLargeRow(index)))
	}
	require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(10)))
	require.JSONEq(t, replaced, r.executeCall("put", formatLargeRow(99), signAsMember))
	require.JSONEq(t, created, r.executeCall("put", formatLargeRow(98), signAsMember))

	r.grantRoles("auditor")
	require.JSONEq(t, replaced, r.executeCall("delete", `{"key":"k0"}`))
	require.JSONEq(t, replaced, r.executeCall("delete", `{"key":"k1"}`))
	require.JSONEq(t, created, r.executeCall("put", formatLargeRow(10)))
	require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(11)))

	r.engine.descriptor.StateQuotaBytes *= 2
	require.JSONEq(t, created, r.executeCall("put", formatLargeRow(11)))
}

func TestAccountWhoseRowsOthersDeletedIsRefusedOnlyAboveHalfOfTheQuota(t *testing.T) {
	const created, deleted = `{"existed":false}`, `{"existed":true}`
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.StateQuotaBytes = 200_000
	r.grantRoles("writer")
	r.executeCall("grant_role", `{"role":"writer"}`, targetMember)
	for range 30 {
		require.JSONEq(t, created, r.executeCall("put", formatLargeRow(99), signAsMember))
		require.JSONEq(t, deleted, r.executeCall("delete", `{"key":"k99"}`))
	}
	for index := range 10 {
		require.JSONEq(t, created, r.executeCall("put", formatLargeRow(index)))
	}
	require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(99), signAsMember))

	require.JSONEq(t, deleted, r.executeCall("delete", `{"key":"k0"}`))
	require.JSONEq(t, created, r.executeCall("put", formatLargeRow(99), signAsMember))
}
