package execution

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

// TestHostileGuest shares two guest processes among its subtests, because compiling is slow.
func TestHostileGuest(t *testing.T) {
	t.Parallel()
	runForEachEngine(t, checkHostileGuest)
}

func checkHostileGuest(t *testing.T, engineVersion uint32) {
	used, other := newVersionedWasmRuntime(t, "hostile", engineVersion).engine, newVersionedWasmRuntime(t, "hostile", engineVersion).engine
	for name, run := range map[string]func(*testing.T, *testRuntime){
		"limits and traps have fixed codes":        checkFailureCodes,
		"environment is virtual":                   checkVirtualEnvironment,
		"round stops at its fuel limit":            checkRoundFuel,
		"concurrent coroutines equal serial order": checkSerialEquivalence,
		"store failure is no outcome":              checkStoreFailure,
		"round that never returns is abandoned":    checkAbandonedRound,
		"history of the process is irrelevant":     func(t *testing.T, r *testRuntime) { checkFreshProcessAgrees(t, r, newTestRuntime(t, other)) },
	} {
		t.Run(name, func(t *testing.T) { run(t, newTestRuntime(t, used)) })
	}
}

func checkFailureCodes(t *testing.T, r *testRuntime) {
	for method, expected := range map[string]string{
		"loop": "out_of_fuel", "recurse": "stack_overflow", "allocate": "out_of_memory",
		"panic": "trap", "exit": "trap", "deadlock": "trap", "invalid_json": "trap", "invalid_address": "trap",
		"declare": "trap", "long_key": "limit_exceeded", "large_effects": "limit_exceeded",
	} {
		require.JSONEq(t, `{"text":"1"}`, r.executeCall("count", "{}"))
		require.Equal(t, expected, r.executeCall(method, "{}"), method)
		last, _, _ := r.state.Get(protocol.EncodeApplicationKey("last"))
		require.Equal(t, `"1"`, string(last), method)
	}
}

func checkVirtualEnvironment(t *testing.T, r *testRuntime) {
	for method, expected := range map[string]string{"time": "1800003600", "nan": "7ff8000000000000", "environment": "0", "collect": "collected"} {
		require.Equal(t, `{"text":"`+expected+`"}`, r.executeCall(method, "{}"), method)
	}
	require.NotEqual(t, r.executeCall("random", "{}"), r.executeCall("random", "{}"))
}

func checkFreshProcessAgrees(t *testing.T, r, fresh *testRuntime) {
	var transactions []*protocol.Transaction
	for _, method := range slices.Repeat([]string{"map", "collect", "random", "panic", "goroutines", "count", "allocate", "time", "recurse"}, 4) {
		transactions = append(transactions, r.newTransaction(method, "{}"))
	}
	// Transactions that wait for rows spread over the instances, whereas single calls all use one.
	answers := r.executeRound(transactions...)
	for index, transaction := range transactions {
		if index == len(transactions)/2 {
			fresh.engine.backend.(*Guest).process.stop()
		}
		require.Equal(t, answers[index:index+1], fresh.executeRound(transaction), transaction.Body.Method)
	}
	// The secret rows depend on the number of rounds.
	expected, err := readPage(r.state, protocol.EncodeApplicationRange(protocol.KeyRange{}))
	require.NoError(t, err)
	actual, err := readPage(fresh.state, protocol.EncodeApplicationRange(protocol.KeyRange{}))
	require.NoError(t, err)
	require.Equal(t, protocol.Marshal(expected), protocol.Marshal(actual))
}

func checkRoundFuel(t *testing.T, r *testRuntime) {
	last := r.newTransaction("count", "{}")
	require.Equal(t, []string{`{"text":""}`, "out_of_fuel", "out_of_fuel"},
		r.executeRound(r.newTransaction("move", `{"key":"a","from":"b"}`), r.newTransaction("loop", "{}"), r.newTransaction("loop", "{}"),
			r.newTransaction("scan", `{"key":"","from":""}`), last))
	require.True(t, r.parent.Output.Full)
	require.Len(t, r.executeRound(last), 1)
}

func checkSerialEquivalence(t *testing.T, shared *testRuntime) {
	keys := rapid.StringMatching(`[ab]{1,7}`)
	rapid.Check(t, func(rt *rapid.T) {
		r, model := newTestRuntime(t, shared.engine), map[string]string{}
		for range 3 {
			var transactions []*protocol.Transaction
			var expected []string
			for range rapid.SampledFrom([]int{1, maxCoroutines, 100}).Draw(rt, "count") {
				method, key, from, text := "move", keys.Draw(rt, "key"), keys.Draw(rt, "from"), ""
				if rapid.IntRange(0, 7).Draw(rt, "kind") < 7 {
					text = model[from]
					delete(model, from)
					model[key] = text + "+"
				} else {
					method, key = "scan", key[:len(key)/3]
					for _, row := range slices.Sorted(maps.Keys(model)) {
						if strings.HasPrefix(row, key) && row >= from {
							text += row + "=" + model[row] + " "
						}
					}
				}
				// An escape sequence hides a key from the predictor, so that its reader has to wait.
				from = strings.ReplaceAll(from, "a", rapid.SampledFrom([]string{`\u0061`, "a"}).Draw(rt, "spelling"))
				transactions = append(transactions, r.newTransaction(method, fmt.Sprintf(`{"key":%q,"from":"%s"}`, key, from)))
				expected = append(expected, `{"text":"`+text+`"}`)
			}
			require.Equal(rt, expected, r.executeRound(transactions...))
		}
	})
}

func checkStoreFailure(t *testing.T, r *testRuntime) {
	for _, method := range []string{"move", "scan"} {
		transaction := r.newTransaction(method, `{"key":"c","from":"ca"}`)
		state := interceptedState{r.state, func() error { return errDisk }}
		_, err := r.engine.ExecuteRound(t.Context(), state, r.parent, r.newProposal(), []*protocol.Transaction{transaction})
		require.ErrorIs(t, err, errDisk)
		require.Equal(t, []string{`{"text":""}`}, r.executeRound(transaction))
	}
}

func checkAbandonedRound(t *testing.T, r *testRuntime) {
	r.executeCall("count", "{}")
	ctx, cancel := context.WithCancel(t.Context())
	process, transaction := r.engine.backend.(*Guest).process, r.newTransaction("scan", `{"key":"c","from":"ca"}`)
	state := interceptedState{r.state, func() error {
		cancel()
		<-process.exited
		return nil
	}}
	_, err := r.engine.ExecuteRound(ctx, state, r.parent, r.newProposal(), []*protocol.Transaction{transaction})
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, r.executeRound(transaction), 1)
}

func TestInvalidModuleIsRefusedWithTheReason(t *testing.T) {
	const header, types, functions = "\x00asm\x01\x00\x00\x00", "\x01\x04\x01\x60\x00\x00", "\x03\x02\x01\x00"
	const execute, initialize = "\x0dmaren_execute\x00\x00", "\x0b_initialize\x00\x00"
	const exports, trappingBody = "\x07\x11\x01" + execute, "\x0a\x05\x01\x03\x00\x00\x0b"
	require.NoError(t, CheckModule(t.Context(), []byte(header+types+functions+exports+trappingBody)))
	for expected, code := range map[string]string{
		"not a WebAssembly binary":         "package main",
		"exceeds max_bytes":                header + strings.Repeat("\x00", protocol.MaxWasmBytes),
		"does not export":                  header,
		"i32.add":                          header + types + functions + exports + "\x0a\x05\x01\x03\x00\x6a\x0b",
		`import "f" of module "env"`:       header + types + "\x02\x09\x01\x03env\x01f\x00\x00" + functions + exports + trappingBody,
		`import "get" of module "maren_v1`: header + types + "\x02\x10\x01\x08maren_v1\x03get\x00\x00" + functions + exports + trappingBody,
		"_initialize failed":               header + types + functions + "\x07\x1f\x02" + execute + initialize + trappingBody,
	} {
		require.ErrorContains(t, CheckModule(t.Context(), []byte(code)), expected)
	}
}
