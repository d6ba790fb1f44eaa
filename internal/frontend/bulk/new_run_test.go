package bulk

import (
	"context"
	"errors"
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
