package ratelimit

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

const (
	maxTestConnections = 4
	requestStart       = "GET / HTTP/1.1\r\nHost: server\r\n"
)

type testServer struct {
	httpListener
	t *testing.T
}

// startServer serves plaintext if config is nil.
func startServer(t *testing.T, config *tls.Config) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	server := &http.Server{Handler: http.NotFoundHandler()}
	listener = LimitHTTP(server, listener, maxTestConnections)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return testServer{listener.(httpListener), t}
}

func (s testServer) sendText(text string) *bufio.Reader {
	connection, err := net.Dial("tcp", s.Addr().String())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, text)
	require.NoError(s.t, err)
	return bufio.NewReader(connection)
}

func (s testServer) requireStatus(expected int, request string) {
	response, err := http.ReadResponse(s.sendText(request), nil)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	require.Equal(s.t, expected, response.StatusCode)
}

func (s testServer) getHeldBytes() int {
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	return s.budget.heldBytes
}

func TestSilentConnectionsLockNoHTTPSClientOut(t *testing.T) {
	// This server only supplies a certificate, and a client that trusts it.
	issuer := httptest.NewTLSServer(nil)
	t.Cleanup(issuer.Close)
	server := startServer(t, issuer.TLS)
	var silent []*bufio.Reader
	for range 2 * maxTestConnections {
		silent = append(silent, server.sendText(""))
	}
	response, err := issuer.Client().Get("https://" + server.Addr().String())
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for _, evicted := range silent[:maxTestConnections+1] {
		_, err := evicted.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
	server.requireStatus(http.StatusBadRequest, requestStart+"\r\n")
}

func TestHeaderWithTooManyFieldsIsRefused(t *testing.T) {
	server, trailers := startServer(t, nil), "Transfer-Encoding: chunked\r\nTrailer: first"
	for index := range protocol.MaxHeaderFields {
		trailers += fmt.Sprint(",", index)
	}
	server.requireStatus(http.StatusNotFound, requestStart+strings.Repeat("a:\r\n", protocol.MaxHeaderFields)+"\r\n")
	server.requireStatus(http.StatusRequestHeaderFieldsTooLarge, requestStart+strings.Repeat("a:\r\n", protocol.MaxHeaderFields+1)+"\r\n")
	server.requireStatus(http.StatusRequestHeaderFieldsTooLarge, requestStart+trailers+"\r\n\r\n")
}

func TestHeaderIsChargedUntilItsHandlerStarts(t *testing.T) {
	incomplete := requestStart + strings.Repeat("a:\r\n", 900)
	for name, text := range map[string]string{
		"first request":       incomplete,
		"pipelined request":   strings.Repeat(requestStart+"\r\n", 2) + incomplete,
		"refused by net/http": incomplete + "Expect: other\r\nContent-Length: 1\r\n\r\n",
	} {
		server := startServer(t, nil)
		server.sendText(text)
		require.Eventually(t, func() bool { return server.getHeldBytes() >= len(incomplete)*parsedBytesPerHeaderByte }, time.Minute, time.Millisecond, name)
	}
}

func TestCompletedRequestsUseUpNoBudget(t *testing.T) {
	const requestCount = 100
	server := startServer(t, nil)
	responses := server.sendText(strings.Repeat(requestStart+"Content-Length: 1000\r\n\r\n"+strings.Repeat("x", 1000), requestCount))
	for range requestCount {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.LessOrEqual(t, server.getHeldBytes(), (readBufferBytes+1)*parsedBytesPerHeaderByte)
}
