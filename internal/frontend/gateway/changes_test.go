package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const changesPath = "/v1/runtimes/kv/changes"

// requireChanges takes the JSON of the only set's changes.
func requireChanges(t *testing.T, batch object, isSnapshot bool, expected string) {
	require.Subset(t, batch, object{"complete": true, "caught_up": true})
	require.Len(t, batch["sets"], 1)
	set := batch["sets"].([]any)[0].(map[string]any)
	require.Subset(t, set, object{"snapshot": isSnapshot, "round": batch["round"]})
	encoded, err := json.Marshal(set["changes"])
	require.NoError(t, err)
	require.JSONEq(t, expected, string(encoded))
}

func TestChangesArePagedAndStreamedDespiteLyingHosts(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.SetFault(mocknet.AlterResponses(func(r *pb.Response) {
		page := r.GetChanges().Page
		if page.Rows = nil; len(page.Chunks) > 0 {
			page.Chunks[0].Data = nil
		}
	}), f.ComputeNodes[:4]...)
	round := f.FinalizeRound("kv", f.SignCall("kv", "put", `{"key":"a","value":1}`), f.SignCall("kv", "put", `{"key":"b","value":"x\ny"}`))
	snapshot := f.callAPI(200, "GET", changesPath, "")
	requireChanges(t, snapshot, true, `[{"key":"a","value":1},{"key":"b","value":"x\ny"}]`)
	f.FinalizeRound("kv", f.SignCall("kv", "delete", `{"key":"a"}`), f.SignCall("kv", "put", `{"key":"c","value":3}`))
	const expected = `[{"key":"a","deleted":true},{"key":"c","value":3}]`
	requireChanges(t, f.callAPI(200, "GET", fmt.Sprint(changesPath, "?cursor=", snapshot["cursor"]), ""), false, expected)
	requireChanges(t, f.callAPI(200, "GET", fmt.Sprint(changesPath, "?after_round=", round.Number), ""), false, expected)

	response := f.sendRequest("GET", changesPath+"/stream?after_round=0", "", "Last-Event-ID", snapshot["cursor"].(string))
	lines := bufio.NewScanner(response.Body)
	require.True(t, lines.Scan())
	id := lines.Text()
	require.True(t, lines.Scan())
	var streamed object
	require.NoError(t, json.Unmarshal([]byte(strings.TrimPrefix(lines.Text(), "data: ")), &streamed))
	requireChanges(t, streamed, false, expected)
	require.Equal(t, fmt.Sprint("id: ", streamed["cursor"]), id)
	require.NoError(t, response.Body.Close())
}

func TestUnusableCursorsOfChangesGetTheirStatus(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.FirstRound.Store(2)
	otherCursor := f.gateway.config.Client.GetChangeCursor("claims", 1)
	for _, path := range []string{changesPath, changesPath + "/stream"} {
		require.Equal(t, "pruned", f.callAPI(410, "GET", path+"?after_round=0", "")["code"])
		require.Equal(t, "invalid_cursor", f.callAPI(400, "GET", path+"?cursor=1.0.0", "")["code"])
		require.Equal(t, "invalid_cursor", f.callAPI(400, "GET", path+"?cursor="+otherCursor.String(), "")["code"])
		require.Equal(t, "malformed", f.callAPI(400, "GET", path+"?after_round=-1", "")["code"])
	}
	f = newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion2: true}), client.Options{}, time.Minute)
	f.ElectCommittee("kv", 1, 3, 2)
	require.Equal(t, "unsupported", f.callAPI(409, "GET", changesPath, "")["code"])
}

func TestStreamOfChangesThatIsNotReadHoldsOneChargedBatch(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.FinalizeRound("kv", f.SignCall("kv", "put", `{"key":"a","value":"`+strings.Repeat("x", 60_000)+`"}`))
	require.True(t, f.gateway.unsentEventBytes.TryAcquire(maxUnsentEventBytes-100_000))
	writing, resumed := make(chan struct{}), make(chan struct{})
	request := httptest.NewRequestWithContext(t.Context(), "GET", changesPath+"/stream", nil)
	request.Header.Set("Authorization", "Bearer "+testToken)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer close(resumed)
	serving.Go(func() {
		f.gateway.ServeHTTP(blockedConsumer{httptest.NewRecorder(), sync.OnceFunc(func() { close(writing) }), resumed}, request)
	})
	<-writing
	require.Equal(t, "overloaded", f.callAPI(429, "GET", changesPath+"/stream", "")["code"])
	require.Equal(t, "overloaded", f.callAPI(429, "GET", changesPath, "")["code"])
}
