package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

const incrementLine = `{"method":"increment","args":{"key":"counter","delta":1}}` + "\n"

type fixture struct {
	*mocknet.Network
	t         *testing.T
	directory string
	config    Config
	// writeTime advances with each written file, because the clock of a file system is coarse.
	writeTime time.Time
}

func newFixture(t *testing.T, options mocknet.Options) *fixture {
	f := &fixture{Network: mocknet.StartWithOptions(t, options), t: t, writeTime: time.Now()}
	var err error
	f.directory, err = filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	f.config = Config{
		Key: f.AdminKey, Runtime: "kv", IndexDirectory: filepath.Join(f.directory, "index"),
		Concurrency: 64, CallTimeout: time.Minute, Warn: func(string) {},
	}
	f.replaceClient(client.Options{})
	return f
}

func (f *fixture) replaceClient(options client.Options) {
	networkClient, err := client.New(f.Genesis, options)
	require.NoError(f.t, err)
	f.t.Cleanup(networkClient.Close)
	f.config.Client = networkClient
}

// writeFile selects the file for later submissions.
func (f *fixture) writeFile(name, content string) {
	f.config.Path = filepath.Join(f.directory, name)
	require.NoError(f.t, os.WriteFile(f.config.Path, []byte(content), 0o600))
	f.writeTime = f.writeTime.Add(time.Minute)
	require.NoError(f.t, os.Chtimes(f.config.Path, f.writeTime, f.writeTime))
}

func (f *fixture) submitFile(ctx context.Context, mode Mode, report func(Result) error) error {
	config := f.config
	config.Mode = mode
	run, err := Open(ctx, config)
	if err != nil {
		return err
	}
	err = run.SubmitCalls(ctx, report)
	return errors.Join(err, run.Close())
}

func (f *fixture) submitAll(mode Mode) (results []Result) {
	f.t.Helper()
	require.NoError(f.t, f.submitFile(f.t.Context(), mode, func(result Result) error {
		results = append(results, result)
		return nil
	}))
	return results
}

// submitUntilRequests interrupts a submission once the nodes have received requestCount requests.
func (f *fixture) submitUntilRequests(requestCount int32, isDelivered bool) {
	ctx, interrupt := context.WithCancel(f.t.Context())
	defer interrupt()
	var receivedCount atomic.Int32
	f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
		if isDelivered {
			answer()
		}
		if receivedCount.Add(1) >= requestCount {
			interrupt()
		}
		return nil
	}, f.ComputeNodes...)
	require.ErrorIs(f.t, f.submitFile(ctx, Detect, nil), context.Canceled)
	f.SetFault(nil, f.ComputeNodes...)
}

// requireValues checks that the results are count consecutive values of the counter.
func requireValues(t *testing.T, results []Result, firstValue, count int) {
	t.Helper()
	require.Len(t, results, count)
	for index, result := range results {
		require.JSONEq(t, fmt.Sprintf(`{"value":%d}`, firstValue+index), string(result.Result), "line=%d", result.Line)
	}
}

func runOnBothEngines(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("engine 1", func(t *testing.T) { test(t, newFixture(t, mocknet.Options{IsEngineVersion1: true})) })
	t.Run("engine 2", func(t *testing.T) { test(t, newFixture(t, mocknet.Options{})) })
}

func (f *fixture) submitWithInterruptions(lineCount int) []Result {
	errInterrupted := errors.New("interrupted")
	f.SetFault(mocknet.ReorderRequests, f.ComputeNodes...)
	f.writeFile("calls.jsonl", strings.Repeat(incrementLine, lineCount))
	for _, lastLine := range []int{1, lineCount / 4, 2 * lineCount / 3} {
		require.ErrorIs(f.t, f.submitFile(f.t.Context(), Detect, func(result Result) error {
			if result.Line == lastLine {
				return errInterrupted
			}
			return nil
		}), errInterrupted)
	}
	return f.submitAll(Detect)
}

func TestInterruptedRunsExecuteEachLineOnceAndInOrder(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, f *fixture) {
		initialCount := f.CountExecutions("kv")
		requireValues(t, f.submitWithInterruptions(600), 1, 600)
		require.Equal(t, initialCount+600, f.CountExecutions("kv"))
	})
}

func TestInterruptedUnorderedRunsExecuteEachLineOnce(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, f *fixture) {
		f.config.IsUnordered = true
		initialCount := f.CountExecutions("kv")
		values := map[string]bool{}
		for index, result := range f.submitWithInterruptions(600) {
			require.Equal(t, index+1, result.Line)
			values[string(result.Result)] = true
		}
		require.Len(t, values, 600)
		require.Equal(t, initialCount+600, f.CountExecutions("kv"))
	})
}

func TestExpiredLinesAreSignedAgainBeforeLaterLines(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.replaceClient(client.Options{TransactionLifetime: time.Second})
	f.writeFile("calls.jsonl", strings.Repeat(incrementLine, 100))
	f.config.Concurrency = 10
	f.submitUntilRequests(10, false)
	time.Sleep(time.Second)

	f.replaceClient(client.Options{})
	f.config.Concurrency = 64
	f.SetFault(mocknet.ReorderRequests, f.ComputeNodes...)
	requireValues(t, f.submitAll(Detect), 1, 100)
}

func TestLineWithAnotherCallsKeyIsRejected(t *testing.T) {
	const keyedLine = `{"method":"increment","args":{"key":"counter","delta":%d},"idempotency_key":"k"}` + "\n"
	f := newFixture(t, mocknet.Options{})
	f.writeFile("first.jsonl", fmt.Sprintf(keyedLine+keyedLine+keyedLine, 1, 1, 2))
	results := f.submitAll(Detect)
	require.Equal(t, results[0].Report, results[1].Report)
	require.Equal(t, Result{Line: 3, Error: protocol.ErrorKeyConflict}, results[2])

	f.writeFile("second.jsonl", fmt.Sprintf(keyedLine, 3)+incrementLine)
	results = f.submitAll(Detect)
	require.Equal(t, Result{Line: 1, Error: protocol.ErrorKeyConflict}, results[0])
	requireValues(t, results[1:], 2, 1)
}

func TestBadLineIsNamed(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	for line, expectedText := range map[string]string{
		`{"method":"put","args":{}`:                    "EOF",
		`{"method":"put","arguments":{}}`:              "arguments",
		`{"method":"put","args":[]}`:                   `the object "args"`,
		`{"method":"put","args":{},"target":"alice"}`:  "hexadecimal",
		`{"method":"put","args":{},"runtime":"a/b"}`:   "runtime=",
		`{"method":"put","method":"delete","args":{}}`: "duplicate",
		`{"method":"put","args":{},"runtime":"other"}`: "no node serves",
	} {
		f.writeFile("calls.jsonl", incrementLine+"\n"+line)
		err := f.submitFile(t.Context(), Detect, nil)
		require.ErrorContains(t, err, expectedText)
		lineError, found := errors.AsType[*jsonl.LineError](err)
		require.True(t, found)
		require.Equal(t, 3, lineError.Number)
	}
}

func TestOtherFormatIsNamed(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	for content, expectedText := range map[string]string{
		"method,key,delta\r\nincrement,counter,1\r\n": "CSV",
		"\x1f\x8b\x08\x00\x00\x00":                    "gzip",
		"\xff\xfe{\x00}\x00\n\x00":                    "UTF-16",
		"[\n" + incrementLine + "]":                   "JSON array",
		"{\n  \"method\": \"put\"\n}":                 "on each line",
	} {
		f.writeFile("calls.jsonl", content)
		err := f.submitFile(t.Context(), Detect, nil)
		require.ErrorContains(t, err, expectedText)
		require.ErrorContains(t, err, "expected JSON Lines")
	}
}

func TestLineWithPrunedRoundsIsReportedAndDoesNotBlockTheRest(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("calls.jsonl", incrementLine)
	f.submitUntilRequests(1, true)
	f.ClockOffset.Store(int64(time.Hour))
	f.FirstRound.Store(f.FinalizeRound("kv").Number)
	f.ClockOffset.Store(0)
	f.CommitBlock()

	f.writeFile("calls.jsonl", incrementLine+`{"runtime":"claims","method":"missing","args":{}}`)
	results := f.submitAll(Resume)
	require.Contains(t, results[0].Unknown, "pruned")
	require.Equal(t, "unknown_method", results[1].Error)
}
