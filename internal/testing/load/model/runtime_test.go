package model_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

func TestModelSharesNoCodeWithTheRuntimes(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../checker").Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), "maren/internal/testing/load/model")
	require.NotRegexp(t, `maren/(sdk|runtimes|internal/execution)`, string(dependencies))
}

func TestChecksRunInTheSpecifiedOrder(t *testing.T) {
	state, err := model.NewRuntime(trace.Runtime{Name: "kv", Application: "kv"}, []trace.Account{{Name: "a", Roles: map[string][]string{"kv": {"admin"}}}})
	require.NoError(t, err)
	for line := range strings.Lines(`Put {} unknown_method
		put {"key":"k"} invalid_args
		put {"key":"k","key":"k"} invalid_args
		put {"Key":"k","value":1} invalid_args
		put {"key":"k\n","value":1} invalid_args
		put {"key":"k","value":1.0} invalid_args
		put {"key":"k","value":null} invalid_args
		put {"key":"k","value":"\ud800"} invalid_args
		put {"key":"k","value":9007199254740992} invalid_args
		put {"key":"k","value":{"$text":["",65537]}} invalid_args
		put {"key":"k","value":1} forbidden
		revoke_role {"role":"admin"} self_revoke
		grant_role {"role":"writer"} {"changed":true}
		put {"key":"k","value":-9007199254740991} {"existed":false}
		increment {"key":"k","delta":-1} overflow
		append {"key":"k/1","value":"é\u0000"} {"length":3}
		put {"key":"k/2","value":{"$text":["",5]}} {"existed":false}
		compare_and_swap {"key":"k/2","expected":"f5wrp","value":1} {}
		compare_and_swap {"key":"k/2","expected":"1","value":2} mismatch`) {
		fields := strings.Fields(line)
		outcome := state.ApplyTransaction(&trace.Request{Account: "a", Target: "a", Method: fields[0], Args: []byte(fields[1])})
		require.Equal(t, fields[2], outcome.Result+outcome.Error, line)
	}
	for expected, read := range map[string]trace.Read{
		`null`:                      {Key: "k/"},
		`[["k",-9007199254740991]]`: {IsPrefix: true, Limit: 1},
		`[["k/2",1]]`:               {IsPrefix: true, Key: "k/", After: "k/1", Limit: 5},
		`[]`:                        {IsPrefix: true, Key: "j", Limit: 5},
	} {
		value, err := state.ReadValue(&read)
		require.NoError(t, err)
		require.Equal(t, expected, string(value))
	}
}
