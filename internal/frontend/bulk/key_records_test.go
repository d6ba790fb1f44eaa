package bulk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

const sharedKeyedLine = `{"method":"increment","args":{"key":"counter","delta":1},"idempotency_key":"k"}` + "\n"

func TestSharedKeyedLineDoesNotJoinTwoRuns(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, f *fixture) {
		standingOrder := formatDistinctLines(0, 5)
		f.writeFile("monday.jsonl", sharedKeyedLine+standingOrder)
		f.submitAll(Detect)
		f.writeFile("tuesday.jsonl", sharedKeyedLine+formatDistinctLines(5, 6)+strings.ReplaceAll(standingOrder, "increment", "incremnet"))
		requireValues(t, f.submitAll(Detect)[:1], 1, 1)
		f.writeFile("tuesday.jsonl", sharedKeyedLine+formatDistinctLines(5, 6)+standingOrder)
		f.requireRefusal(Resume, "monday.jsonl")

		require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "monday.jsonl.state")))
		f.config.StateDirectory = f.config.Path + ".state"
		f.requireExecutions(Resume, 5)
	})
}

func TestKeyedLineThatALaterFileHasSentIsNotSentByTheEarlierOne(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("first.jsonl", formatDistinctLines(0, 9)+sharedKeyedLine)
	f.interruptSubmission(Detect)
	f.writeFile("second.jsonl", sharedKeyedLine)
	requireValues(t, f.submitAll(StartNew), 1, 1)
	f.config.Path = filepath.Join(f.directory, "first.jsonl")
	requireSingleExecutions(t, f.submitAll(Detect), 10)
}

func TestAppendedLineGetsTheRecordOfItsKeyFromAnOverlappingFile(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	otherKeyedLine := strings.Replace(sharedKeyedLine, `"k"`, `"other"`, 1)
	f.writeFile("payments.jsonl", sharedKeyedLine+otherKeyedLine)
	f.requireExecutions(Detect, 2)
	f.writeFile("retry.jsonl", sharedKeyedLine)
	f.requireExecutions(Resume, 0)
	f.writeFile("retry.jsonl", sharedKeyedLine+strings.Replace(otherKeyedLine, `"delta":1`, `"delta":2`, 1))
	f.requireExecutions(Resume, 0)
}

func TestRunningJobBlocksASharedKeyOnlyIfTheRuntimeMayForgetIt(t *testing.T) {
	for _, isEngineVersion1 := range []bool{true, false} {
		f := newFixture(t, mocknet.Options{IsEngineVersion1: isEngineVersion1})
		f.writeFile("first.jsonl", sharedKeyedLine)
		f.submitAll(Detect)
		// The lock of an open file description conflicts with Pebble's as that of another process does.
		running, err := os.OpenFile(filepath.Join(f.config.Path+".state", "LOCK"), os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, unix.FcntlFlock(running.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
		f.writeFile("second.jsonl", sharedKeyedLine+formatDistinctLines(0, 1))
		if err := f.submitFile(t.Context(), Detect, func(Result) error { return nil }); isEngineVersion1 {
			require.ErrorContains(t, err, "another process is using it")
		} else {
			require.NoError(t, err)
		}
		require.NoError(t, running.Close())
		requireSingleExecutions(t, f.submitAll(Detect), 2)
	}
}

func TestWithdrawnCallOfAKeyedLineIsNotSent(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, f *fixture) {
		f.writeFile("calls.jsonl", strings.Replace(sharedKeyedLine, `"delta":1`, `"delta":1000`, 1))
		f.submitUntilRequests(1, false)

		f.writeFile("calls.jsonl", sharedKeyedLine)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.config.Warn = func(message string) {
			if strings.Contains(message, "another call") {
				cancel()
			}
		}
		require.ErrorIs(t, f.submitFile(ctx, Resume, func(Result) error { return nil }), context.Canceled)

		f.ClockOffset.Store(int64(2 * time.Minute))
		f.FinalizeRound("kv")
		f.replaceClient(client.Options{MaxStaleness: time.Hour, TransactionLifetime: 4 * time.Minute})
		requireValues(t, f.submitAll(Resume), 1, 1)
	})
}

func TestConcatenatedKeyedFilesRepeatNoLine(t *testing.T) {
	for _, mode := range []Mode{Detect, Resume, StartNew} {
		f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
		var concatenated string
		for _, name := range []string{"first", "second", "third"} {
			line := strings.Replace(sharedKeyedLine, `"k"`, `"`+name+`"`, 1)
			f.writeFile(name+".jsonl", line)
			f.requireExecutions(Detect, 1)
			concatenated += line
		}
		f.writeFile("all.jsonl", concatenated+sharedKeyedLine)
		f.requireExecutions(mode, 1)
	}
}

func TestKeyBelongsToOneRuntime(t *testing.T) {
	otherKeyedLine := strings.Replace(sharedKeyedLine, `"k"`, `"order"`, 1)
	otherRuntimeLine := strings.Replace(otherKeyedLine, `{`, `{"runtime":"claims",`, 1)
	for name, contents := range map[string][]string{
		"one file":         {sharedKeyedLine + otherKeyedLine + otherRuntimeLine},
		"imported records": {sharedKeyedLine + otherKeyedLine, sharedKeyedLine + otherRuntimeLine},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
			initialCount := f.CountExecutions("kv") + f.CountExecutions("claims")
			for index, content := range append(contents, otherRuntimeLine+otherKeyedLine) {
				f.writeFile(fmt.Sprint(index, ".jsonl"), content)
				for _, result := range append(f.submitAll(Detect), f.submitAll(Detect)...) {
					require.NotEqual(t, protocol.ErrorKeyConflict, result.Error)
				}
			}
			require.EqualValues(t, 3, f.CountExecutions("kv")+f.CountExecutions("claims")-initialCount)
		})
	}
}
