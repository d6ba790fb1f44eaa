package idempotency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// A record of format version 1 holds only a hash of the arguments as they were written.
func TestOpenBugRewrittenCallConflictsWithItsRecordOfFormatVersion1(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion1: true}))
	request := f.buildRequest("key", incrementCall)
	request.CallHash = request.HashCallVersion1()
	_, err := f.executor.ExecuteOnce(t.Context(), request)
	require.NoError(t, err)
	require.True(t, f.requireValue("key", `{"value":1}`).Replayed)
	rewritten := incrementCall
	rewritten.Args = []byte(`{"delta":1,"key":"counter"}`)
	_, err = f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", rewritten))
	knownbug.ExpectFailure(t, "record-version-1", client.ErrKeyConflict.Error(), err)
}
