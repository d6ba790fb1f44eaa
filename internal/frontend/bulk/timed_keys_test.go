package bulk

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func formatTimedLine(key string, keyTime time.Time) string {
	return fmt.Sprintf(`{"method":"increment","args":{"key":"counter","delta":1},"idempotency_key":%q,"key_time":%q}`+"\n", key, keyTime.Format(time.RFC3339))
}

func TestTimeOfALinesKeyIsPartOfThatKey(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	now := time.Now()
	content := formatTimedLine("a", now) + formatTimedLine("a", now.Add(time.Second)) + formatTimedLine("a", now) + formatTimedLine("b", now.Add(-48*time.Hour))
	// The second directory and index share only the runtime with the first.
	for _, name := range []string{"first", "second"} {
		f.writeFile(name, content)
		f.config.IndexDirectory = t.TempDir()
		results := f.submitAll(Detect)
		for index, expected := range []string{`{"value":1}`, `{"value":2}`, `{"value":1}`} {
			require.JSONEq(t, expected, string(results[index].Result))
			require.Equal(t, name == "second" || index == 2, results[index].Replayed)
		}
		require.Contains(t, results[3].Unknown, "key window")
	}
}

func TestInvalidKeyTimeRefusesTheFile(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	for expected, line := range map[string]string{
		`needs an "idempotency_key"`: formatTimedLine("", time.Now()),
		"ahead of the local clock":   formatTimedLine("a", time.Now().Add(time.Hour)),
		"is not a time in RFC 3339":  `{"method":"get","args":{},"idempotency_key":"a","key_time":""}`,
	} {
		f.writeFile("calls", line)
		_, err := Open(t.Context(), f.config)
		require.ErrorContains(t, err, expected)
	}
}

func TestDirectoryForgetsOldTimedKeysOfEarlierFiles(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	oldLine, recentLine := formatTimedLine("old", time.Now().Add(-2*unfinishedRunRetention)), formatTimedLine("recent", time.Now())
	listRecorded := func() (isRecorded []bool) {
		f.writeFile("daily", oldLine+recentLine)
		run, err := Open(t.Context(), f.config)
		require.NoError(t, err)
		defer func() { require.NoError(t, run.Close()) }()
		for e, err := range run.file.readEntries() {
			require.NoError(t, err)
			stored, err := run.state.executor.InspectRecord(e.request)
			require.NoError(t, err)
			isRecorded = append(isRecorded, stored.CreationUnixMs != 0)
		}
		return isRecorded
	}
	f.writeFile("daily", oldLine+recentLine)
	f.submitAll(Detect)
	require.Equal(t, []bool{true, true}, listRecorded())
	f.writeFile("daily", formatTimedLine("next", time.Now()))
	f.submitAll(Detect)
	require.Equal(t, []bool{false, true}, listRecorded())
}
