package kv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk/sdktest"
)

// Where a call violates several checks, the expected error pins their order.
func TestContract(t *testing.T) {
	runtime := sdktest.New(t, Application, "writer")
	runtime.ExpectCall("delete", `{"key":"a"}`, `{"existed":false}`)
	runtime.ExpectCall("compare_and_swap", `{"key":"a","expected":0,"value":1}`, "mismatch")
	runtime.ExpectCall("compare_and_swap", `{"key":"a","expected":null,"value":1}`, "{}")
	runtime.ExpectCall("compare_and_swap", `{"key":"a","expected":null,"value":2}`, "mismatch")
	runtime.ExpectCall("compare_and_swap", `{"key":"a","expected":"1","value":2}`, "mismatch")
	runtime.ExpectCall("compare_and_swap", `{"key":"a","expected":1,"value":-1}`, "{}")
	runtime.ExpectCall("append", `{"key":"a","value":""}`, "wrong_type")
	runtime.ExpectCall("increment", `{"key":"a","delta":-9007199254740991}`, "overflow")
	runtime.ExpectCall("put", `{"key":"a","value":""}`, `{"existed":true}`)
	runtime.ExpectCall("increment", `{"key":"a","delta":0}`, "wrong_type")
	runtime.ExpectCall("delete", `{"key":"a"}`, `{"existed":true}`)

	runtime.ExpectCall("increment", `{"key":"n","delta":-3}`, `{"value":-3}`)
	runtime.ExpectCall("append", `{"key":"t","value":"é"}`, `{"length":2}`)
	runtime.ExpectCall("append", `{"key":"t","value":"`+strings.Repeat("x", 65535)+`"}`, "too_large")

	require.Equal(t, map[string]string{
		"n": `-3`,
		"t": `"é"`,
	}, runtime.State)
}
