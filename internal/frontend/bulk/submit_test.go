package bulk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

const incrementLine = `{"method":"increment","args":{"key":"counter","delta":1}}` + "\n"

func writeFile(t *testing.T, content string) File {
	file := File{Path: filepath.Join(t.TempDir(), "calls.jsonl"), Runtime: "kv"}
	require.NoError(t, os.WriteFile(file.Path, []byte(content), 0o600))
	return file
}

func openExecutor(t *testing.T) (*mocknet.Network, *idempotency.Executor) {
	network := mocknet.Start(t)
	networkClient, err := client.New(network.Genesis, client.Options{})
	require.NoError(t, err)
	t.Cleanup(networkClient.Close)
	executor, err := idempotency.Open(t.TempDir(), networkClient, network.AdminKey)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, executor.Close()) })
	return network, executor
}

func submitAll(t *testing.T, executor *idempotency.Executor, concurrency int, content string) (results []Result) {
	require.NoError(t, writeFile(t, content).SubmitCalls(t.Context(), executor, Options{concurrency, time.Minute}, func(result Result) error {
		results = append(results, result)
		return nil
	}))
	return results
}

func TestInterruptedRunsExecuteEachLineOnce(t *testing.T) {
	network, executor := openExecutor(t)
	content, initialCount, interrupted := strings.Repeat(incrementLine, 600), network.CountExecutions("kv"), errors.New("interrupted")
	for _, lastLine := range []int{1, 150, 400} {
		require.ErrorIs(t, writeFile(t, content).SubmitCalls(t.Context(), executor, Options{64, time.Minute}, func(result Result) error {
			if result.Line == lastLine {
				return interrupted
			}
			return nil
		}), interrupted)
	}
	results, values := submitAll(t, executor, 64, content), map[string]bool{}
	for index, result := range results {
		require.Equal(t, index+1, result.Line)
		values[string(result.Result)] = true
	}
	require.Len(t, values, 600)
	require.Equal(t, initialCount+600, network.CountExecutions("kv"))
}

func TestEditedFileExecutesOnlyItsNewLines(t *testing.T) {
	_, executor := openExecutor(t)
	submitAll(t, executor, 1, incrementLine+incrementLine)
	reformatted := `{ "runtime": "kv", "args": {"key": "counter", "delta": 1}, "method": "increment" }` + "\r\n"
	results := submitAll(t, executor, 1, "\ufeff"+`{"method":"missing","args":{}}`+"\r\n\r\n"+strings.Repeat(reformatted, 3))
	require.Len(t, results, 4)
	require.Equal(t, "unknown_method", results[0].Error)
	require.Equal(t, []bool{true, true, false}, []bool{results[1].Replayed, results[2].Replayed, results[3].Replayed})
	require.Equal(t, 5, results[3].Line)
	require.JSONEq(t, `{"value":3}`, string(results[3].Result))
}

func TestBadLineIsNamed(t *testing.T) {
	for line, expectedText := range map[string]string{
		`{"method":"put","args":{}`:                    "EOF",
		`{"method":"put","arguments":{}}`:              "arguments",
		`{"method":"put","args":[]}`:                   `the object "args"`,
		`{"method":"put","args":{},"target":"alice"}`:  "hexadecimal",
		`{"method":"put","args":{},"runtime":"a/b"}`:   "runtime=",
		`{"method":"put","method":"delete","args":{}}`: "duplicate",
		`{"method":"put","args":{},"runtime":"other"}`: "no node serves",
	} {
		_, err := writeFile(t, incrementLine+"\n"+line).CountCalls(func(runtime string) error {
			return map[string]error{"other": client.ErrNoHost}[runtime]
		})
		require.ErrorContains(t, err, expectedText)
		lineError, found := errors.AsType[*jsonl.LineError](err)
		require.True(t, found)
		require.Equal(t, 3, lineError.Number)
	}
}

func TestLineWithPrunedRoundsIsReportedAndDoesNotBlockTheRest(t *testing.T) {
	network, executor := openExecutor(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	network.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message { answer(); interrupt(); return nil }, network.ComputeNodes...)
	require.ErrorIs(t, writeFile(t, incrementLine).SubmitCalls(ctx, executor, Options{1, time.Minute}, nil), context.Canceled)
	network.SetFault(nil, network.ComputeNodes...)
	network.ClockOffset.Store(int64(time.Hour))
	network.FirstRound.Store(network.FinalizeRound("kv").Number)
	network.ClockOffset.Store(0)

	results := submitAll(t, executor, 1, incrementLine+`{"runtime":"claims","method":"missing","args":{}}`)
	require.Contains(t, results[0].Unknown, "pruned")
	require.Equal(t, "unknown_method", results[1].Error)
}
