package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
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

func TestWriteWithAnOptionThatWouldBeIgnoredIsRefused(t *testing.T) {
	f := newFixture(t, time.Minute)
	const body = `{"method":"deposit","args":{"deposit":"d","party":"p","amount":1}}`
	for _, query := range []string{"dry_run=true", "dry_run", "limit=1", "%zz"} {
		require.Equal(t, "malformed", f.callAPI(400, "POST", claimsPath+"/transactions?"+query, body, "Idempotency-Key", "k")["code"])
	}
	for name, value := range map[string]string{
		"Idempotency-Firstattempt": "2027-01-31T09:30:00Z", "Idempotency-First-Attempt": "", "If-Match": `"7"`, "If-None-Match": "*",
	} {
		refusal := f.callAPI(400, "POST", claimsPath+"/transactions", body, "Idempotency-Key", "k", name, value)
		require.Contains(t, refusal["message"], name)
	}
	require.Equal(t, false, f.getObject("/value?key=balance/p")["found"])
	require.Equal(t, false, f.callAPI(200, "POST", claimsPath+"/transactions", body, "Idempotency-Key", "k")["replayed"])
}

func TestEveryDescribedRouteRefusesUnknownParametersAndEveryReadABody(t *testing.T) {
	f := newFixture(t, time.Minute)
	description, err := openapi3.NewLoader().LoadFromData(openAPIDescription)
	require.NoError(t, err)
	pathValues := strings.NewReplacer("{runtime}", "claims", "{id}", f.submitDeposit(200, "a", 1)["transaction_id"].(string))
	for pattern, item := range description.Paths.Map() {
		for method := range item.Operations() {
			path := pathValues.Replace(pattern)
			require.Contains(t, f.callAPI(400, method, path+"?round=1", "")["message"], `"round"`, pattern)
			if method == "GET" {
				require.Contains(t, f.callAPI(400, method, path, `{"prefix":"deposit/"}`)["message"], "body", pattern)
			}
		}
	}
}
