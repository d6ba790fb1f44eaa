package bulk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestOpenBugFileExecutesAgainAfterAnUnrecordedCopyOfItsState(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	f.requireExecutions(Detect, 1)
	f.requireExecutions(Detect, 0)
	statePath := f.config.Path + ".state"
	require.NoError(t, os.CopyFS(f.config.Path+".archived", os.DirFS(statePath)))
	// A file system that is mounted with noatime keeps this access time.
	require.NoError(t, os.Chtimes(filepath.Join(statePath, markerFileName), time.Unix(markerAccessUnixS, 0), time.Time{}))
	require.NoError(t, os.RemoveAll(statePath))

	initialCount := f.CountExecutions("kv")
	if err := f.submitFile(t.Context(), Detect, func(Result) error { return nil }); !errors.Is(err, ErrAmbiguousFile) {
		require.NoError(t, err)
	}
	var violation error
	if executionCount := f.CountExecutions("kv") - initialCount; executionCount != 0 {
		violation = fmt.Errorf("the unchanged file executed again: execution_count=%d", executionCount)
	}
	knownbug.ExpectFailure(t, "connectors3-3", "executed again: execution_count=1", violation)
}
