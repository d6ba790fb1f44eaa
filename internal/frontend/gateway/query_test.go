package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAfterDoesNotContinueAListingAtAnotherRound(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.submitDeposit(200, "a", 1)
	f.submitDeposit(200, "b", 2)
	refusal := f.callAPI(400, "GET", claimsPath+"/entries?prefix=deposit/&after=deposit/d1", "")
	require.Contains(t, refusal["message"], "page=")
	f.callAPI(400, "GET", claimsPath+"/entries?prefix=deposit/&after=deposit/d1&new_read=false", "")
	require.Len(t, f.getObject("/entries?prefix=deposit/&after=deposit/d1&new_read=true")["entries"], 1)
	require.Len(t, f.getObject("/entries?prefix=deposit/&after=")["entries"], 2)
}

func TestEmptyPositionDoesNotRestartARead(t *testing.T) {
	f := newFixture(t, time.Minute)
	for _, path := range []string{"/events?cursor=", "/events/stream?cursor=", "/entries?page="} {
		require.Equal(t, 400, f.sendRequest("GET", claimsPath+path, "").StatusCode, path)
	}
}
