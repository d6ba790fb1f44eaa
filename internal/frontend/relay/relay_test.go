package relay_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/frontend/relay"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	callPath    = "/maren.v1.RuntimeService/Call"
	sessionPath = "/maren.v1.RuntimeService/Session"
	ledgerPath  = "/maren.v1.LedgerService/ReadLedger"
)

type postFunc func(path, contentType, body string) (int, []byte)

func startRelay(t *testing.T) (*mocknet.Network, postFunc) {
	network := mocknet.Start(t)
	relayHandler, err := relay.New(network.Genesis)
	require.NoError(t, err)
	t.Cleanup(relayHandler.Close)
	server := httptest.NewServer(relayHandler)
	t.Cleanup(server.Close)
	return network, func(path, contentType, body string) (int, []byte) {
		response, err := http.Post(server.URL+relay.PathPrefix+path, contentType, strings.NewReader(body))
		require.NoError(t, err)
		answer, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode, answer
	}
}

func TestRelayedJSONAnswerVerifies(t *testing.T) {
	network, post := startRelay(t)
	status, body := post("validator-1"+ledgerPath, "application/json; charset=utf-8", `{"start":"c3VtbWFyeQ==","end":"c3VtbWFyeQA="}`)
	require.Equal(t, http.StatusOK, status, string(body))
	response, summary := &pb.ReadLedgerResponse{}, &pb.LedgerSummary{}
	require.NoError(t, protocol.DecodeJSON(body, response))
	lightClient, err := verify.NewLightClient(network.Genesis)
	require.NoError(t, err)
	_, err = lightClient.CheckLedgerRow(response.Block, protocol.TableSummary.Key(""), response.Proof, summary)
	require.NoError(t, err)
	require.Equal(t, network.Validators, summary.Validators)
}

func TestRelayedSessionAnswersWholeBatchWithOneProofPerRound(t *testing.T) {
	network, post := startRelay(t)
	transaction, requests := network.SignCall("kv", "put", `{"key":"k","value":1}`), &pb.Requests{}
	for id := range uint64(20) {
		requests.Requests = append(requests.Requests, &pb.Request{Id: id, Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed}}})
	}
	status, body := post("compute-2"+sessionPath, "application/proto", string(protocol.Marshal(requests)))
	require.Equal(t, http.StatusOK, status, string(body))
	responses := &pb.Responses{}
	require.NoError(t, proto.Unmarshal(body, responses))
	require.Len(t, responses.Responses, 20)
	for index, response := range responses.Responses {
		require.NotNil(t, response.GetOutcome())
		require.Equal(t, index == 0, response.RoundProof != nil)
	}
}

func TestRelayErrorsAreTyped(t *testing.T) {
	network, post := startRelay(t)
	network.Nodes["compute-4"].Stop()
	for _, c := range []struct {
		path, contentType, body string
		expected                httpserver.Error
	}{
		{"compute-0" + callPath, "text/plain", "{}", httpserver.Error{Status: 415, Code: "malformed"}},
		{"compute-0" + callPath, "application/json", `{"unknown":1}`, httpserver.Error{Status: 400, Code: "malformed"}},
		{"compute-0" + callPath, "application/proto", strings.Repeat("x", protocol.MaxClientMessageBytes+1), httpserver.Error{Status: 413, Code: "too_large"}},
		{"compute-0" + sessionPath, "application/proto", strings.Repeat("\x0a\x00", 1<<20), httpserver.Error{Status: 400, Code: "malformed"}},
		{"compute-0" + sessionPath, "application/json", `{"requests":[{}` + strings.Repeat(",{}", 1<<20) + "]}", httpserver.Error{Status: 400, Code: "malformed"}},
		{"unregistered" + callPath, "application/json", "{}", httpserver.Error{Status: 404, Code: "unknown_node"}},
		{"compute-0/maren.v1.PeerService/Send", "application/json", "{}", httpserver.Error{Status: 404, Code: "unknown_route"}},
		{"compute-4" + callPath, "application/json", "{}", httpserver.Error{Status: 503, Code: "unavailable", Retryable: true}},
	} {
		status, body := post(c.path, c.contentType, c.body)
		actual := httpserver.Error{Status: status}
		require.NoError(t, json.Unmarshal(body, &actual))
		require.NotEmpty(t, actual.Message)
		actual.Message = ""
		require.Equal(t, c.expected, actual)
	}
}

func TestSlowBodiesAreEvictedAndLockNoCallerOutOfTheRelay(t *testing.T) {
	relayHandler, err := relay.New(mocknet.Start(t).Genesis)
	require.NoError(t, err)
	t.Cleanup(relayHandler.Close)
	server := httptest.NewServer(relayHandler)
	t.Cleanup(server.Close)
	const path, requestCount, retainedCount = relay.PathPrefix + "validator-0" + ledgerPath, 200, 127
	readStatus := func(reader *bufio.Reader) int {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	var readers []*bufio.Reader
	for index := range requestCount {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: relay\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", path, protocol.MaxClientMessageBytes)
		require.NoError(t, err)
		readers = append(readers, bufio.NewReader(connection))
		require.Equal(t, http.StatusContinue, readStatus(readers[index]))
	}
	response, err := http.Post(server.URL+path, "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	for _, reader := range readers[:requestCount-retainedCount] {
		require.Equal(t, http.StatusTooManyRequests, readStatus(reader))
	}
}

func TestRelayReachesNodeRegisteredAfterGenesis(t *testing.T) {
	network, post := startRelay(t)
	registry, err := protocol.NewGenesisRegistry(network.Genesis)
	require.NoError(t, err)
	added := proto.CloneOf(registry.Nodes["validator-0"])
	added.Registration.Name = "added"
	network.PutRow(protocol.TableNodes.Key("added"), added)
	require.Eventually(t, func() bool {
		status, _ := post("added"+ledgerPath, "application/json", "{}")
		return status == http.StatusOK
	}, time.Minute, 50*time.Millisecond)
}

func TestOnlyListedOriginsPassPreflight(t *testing.T) {
	handler := httpserver.AllowOrigins([]string{"https://portal.example"}, httpserver.HandlerFunc(httpserver.RefuseUnknownRoute))
	for origin, expected := range map[string]string{"https://portal.example": "https://portal.example", "https://other.example": ""} {
		request, recorder := httptest.NewRequest(http.MethodOptions, "/nodes/x", nil), httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		handler.ServeHTTP(recorder, request)
		require.Equal(t, expected, recorder.Header().Get("Access-Control-Allow-Origin"))
		require.Equal(t, expected != "", recorder.Code == http.StatusNoContent)
	}
}

func TestRelayRefusesQueryParameters(t *testing.T) {
	_, post := startRelay(t)
	for _, path := range []string{"compute-0" + callPath, "compute-0" + sessionPath, "validator-1" + ledgerPath} {
		status, body := post(path+"?dry_run=true", httpserver.JSONType, "{}")
		require.Equal(t, http.StatusBadRequest, status, path)
		require.Contains(t, string(body), "dry_run")
	}
}
