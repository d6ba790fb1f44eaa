package bulk

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// A script continues without StartNew after HasEarlierRun, and would get the results of the previous run.
func TestFailedStartNewHasAnEarlierRunOnlyOnceItHasStartedOne(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	hasEarlierRun := func(mode Mode) bool {
		f.replaceClient(client.Options{})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		failure, found := errors.AsType[*OpenError](f.submitFile(ctx, mode, nil))
		require.True(t, found)
		return failure.HasEarlierRun
	}
	f.writeFile("calls.jsonl", formatDistinctLines(0, 20))
	f.submitAll(Detect)
	require.True(t, hasEarlierRun(Detect))
	require.False(t, hasEarlierRun(StartNew))
	f.interruptSubmission(StartNew)
	require.True(t, hasEarlierRun(StartNew))
}

func TestOlderRunDoesNotStandInForADeletedOne(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.config.StateDirectory = filepath.Join(f.directory, "job.state")
	f.writeFile("january.jsonl", formatDistinctLines(0, 20))
	januaryPath := f.config.Path
	f.interruptSubmission(Detect)
	f.submitAll(StartNew)
	f.writeFile("february.jsonl", incrementLine)
	f.submitAll(StartNew)
	f.config.Path = januaryPath
	f.requireRefusal(Detect, "has deleted its results")
	f.requireRefusal(Resume, "has deleted its results")
	f.writeFile("copy.jsonl", formatDistinctLines(0, 20))
	f.requireRefusal(Resume, "no longer holds")
}
