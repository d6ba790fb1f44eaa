package bulk

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func formatPutLine(key string, valueBytes int) string {
	return fmt.Sprintf(`{"method":"put","args":{"key":%q,"value":%q}}`+"\n", key, strings.Repeat("x", valueBytes))
}

func TestOnlyCheckedLinesAreSent(t *testing.T) {
	// The blank lines make the file longer than what is read ahead of its first result.
	padding := strings.Repeat(" ", 1<<20) + "\n"
	firstPart := strings.Repeat(formatPutLine("padding", 60_000), 30)
	original := firstPart + padding + strings.Repeat(incrementLine, 3)
	for name, test := range map[string]struct {
		content       string
		expectedValue int
	}{
		"overwritten": {strings.ReplaceAll(original, `"delta":1`, `"delta":7`), 0},
		"truncated":   {firstPart, 0},
		"extended":    {original + incrementLine, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{})
			f.config.Concurrency = 1
			f.writeFile("calls.jsonl", original)
			err := f.submitFile(t.Context(), Detect, func(result Result) error {
				if result.Line == 1 {
					// The reader runs concurrently, and must not see the empty file that os.WriteFile leaves at first.
					file, err := os.OpenFile(f.config.Path, os.O_WRONLY, 0)
					if err != nil {
						return err
					}
					_, err = file.WriteString(test.content)
					return errors.Join(err, file.Truncate(int64(len(test.content))), file.Close())
				}
				return nil
			})
			require.ErrorContains(t, err, "written during its submission")
			f.writeFile("probe.jsonl", strings.Replace(incrementLine, `"delta":1`, `"delta":100`, 1))
			requireValues(t, f.submitAll(Detect), test.expectedValue+100, 1)
		})
	}
}

func TestFileThatIsMovedAfterItsCheckIsSubmittedWhole(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine+incrementLine)
	run, err := Open(t.Context(), f.config)
	require.NoError(t, err)
	require.NoError(t, os.Rename(f.config.Path, f.config.Path+".moved"))
	var results []Result
	err = run.SubmitCalls(t.Context(), func(result Result) error {
		results = append(results, result)
		return nil
	})
	require.NoError(t, errors.Join(err, run.Close()))
	requireValues(t, results, 1, 2)
}

func TestLineWhoseTransactionIsTooLargeIsRefusedBeforeAnyIsSent(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	initialCount := f.CountExecutions("kv")
	f.writeFile("calls.jsonl", incrementLine+formatPutLine("k", protocol.MaxTransactionBytes-200))
	err := f.submitFile(t.Context(), Detect, func(Result) error { return nil })
	lineError, found := errors.AsType[*jsonl.LineError](err)
	require.True(t, found, "%v", err)
	require.Equal(t, 2, lineError.Number)
	require.Equal(t, initialCount, f.CountExecutions("kv"))
}

func TestStoredTransactionsFollowTheOrderOfTheResumedFile(t *testing.T) {
	// Each line adds its own power of ten, so a value shows which lines preceded it.
	formatLines := func(deltas ...int) (content string) {
		for _, delta := range deltas {
			content += fmt.Sprintf(`{"method":"increment","args":{"key":"counter","delta":%d}}`+"\n", delta)
		}
		return content
	}
	for name, test := range map[string]struct {
		storedDeltas []int
		isUnordered  bool
		delayedDelta int
	}{
		"inserted line":   {[]int{1, 10, 1000}, false, 100},
		"prepended line":  {[]int{10, 100, 1000}, false, 1},
		"unordered start": {[]int{1, 10, 100, 1000}, true, 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{})
			f.config.IsUnordered = test.isUnordered
			f.writeFile("calls.jsonl", formatLines(test.storedDeltas...))
			f.submitUntilRequests(int32(len(test.storedDeltas)), false)

			// The later lines overtake the delayed one unless they wait for it.
			f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
				if strings.Contains(string(protocol.Marshal(request)), fmt.Sprintf(`"delta":%d}`, test.delayedDelta)) {
					time.Sleep(500 * time.Millisecond)
				}
				return answer()
			}, f.ComputeNodes...)
			f.config.IsUnordered = false
			f.writeFile("calls.jsonl", formatLines(1, 10, 100, 1000))
			results := f.submitAll(Resume)
			for index, expectedValue := range []int{1, 11, 111, 1111} {
				requireValues(t, results[index:index+1], expectedValue, 1)
			}
		})
	}
}
