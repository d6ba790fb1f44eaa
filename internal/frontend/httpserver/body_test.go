package httpserver_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

func TestOversizedBodyIsRefused(t *testing.T) {
	// maxBytes exceeds the socket buffers, so that writing a body requires the server to read it.
	const maxBytes = 4 << 20
	server := httptest.NewServer(httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		_, err := httpserver.ReadBody(writer, request, maxBytes)
		return err
	}))
	t.Cleanup(server.Close)
	body, lengthHeader := strings.Repeat("x", maxBytes+1), fmt.Sprintf("Content-Length: %d\r\n\r\n", maxBytes+1)
	for name, requestText := range map[string]string{
		"before the body is sent":      lengthHeader,
		"instead of 100 Continue":      "Expect: 100-continue\r\n" + lengthHeader,
		"after the whole body is sent": lengthHeader + body,
		"without a declared length":    fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body),
	} {
		t.Run(name, func(t *testing.T) {
			connection, err := net.DialTCP("tcp", nil, server.Listener.Addr().(*net.TCPAddr))
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			require.NoError(t, connection.SetWriteBuffer(64<<10))
			require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
			_, err = io.WriteString(connection, "POST / HTTP/1.1\r\nHost: relay\r\n"+requestText)
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
			answer, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Contains(t, string(answer), "exceeds max_bytes=4194304")
		})
	}
}
