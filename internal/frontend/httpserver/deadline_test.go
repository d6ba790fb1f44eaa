package httpserver_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

const connectionBufferBytes = 4096

// closeRecorder passes on the time at which the server closes a connection.
type closeRecorder struct {
	net.Listener
	closeTimes chan time.Time
}

type recordedConnection struct {
	net.Conn
	closeTimes chan time.Time
}

func (l closeRecorder) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return recordedConnection{connection, l.closeTimes}, err
}

func (recordedConnection) CloseWrite() error { return nil }

func (c recordedConnection) Close() error {
	c.closeTimes <- time.Now()
	return c.Conn.Close()
}

func TestServerClosesAStalledConnection(t *testing.T) {
	handler := httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		if _, err := httpserver.ReadBody(writer, request, connectionBufferBytes); err != nil {
			return err
		}
		var body []byte
		if request.URL.Path == "/large" {
			body = make([]byte, 16*connectionBufferBytes)
		}
		httpserver.WriteBody(writer, http.StatusOK, "text/plain", body)
		return nil
	})
	for name, c := range map[string]struct {
		sent            string
		expectedTimeout time.Duration
	}{
		"no request":        {"", 30 * time.Second},
		"incomplete header": {"GET / HTTP/1.1\r\nHost", 30 * time.Second},
		"incomplete body":   {"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nx", 30 * time.Second},
		"unread response":   {"GET /large HTTP/1.1\r\nHost: h\r\n\r\n", 30 * time.Second},
		"idle":              {"GET / HTTP/1.1\r\nHost: h\r\n\r\n", 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The shutdown may wait for a timer, and a bubble's clock stops when this function returns.
				var server sync.WaitGroup
				defer server.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				listener := bufconn.Listen(connectionBufferBytes)
				recorder := closeRecorder{listener, make(chan time.Time, 8)}
				server.Go(func() { assert.NoError(t, httpserver.Serve(ctx, recorder, handler, slog.New(slog.DiscardHandler))) })
				connection, err := listener.Dial()
				require.NoError(t, err)
				defer func() { assert.NoError(t, connection.Close()) }()
				startTime := time.Now()
				_, err = io.WriteString(connection, c.sent)
				require.NoError(t, err)

				select {
				case closeTime := <-recorder.closeTimes:
					require.WithinDuration(t, startTime.Add(c.expectedTimeout), closeTime, time.Second)
				case <-time.After(time.Hour):
					require.Fail(t, "the connection is still open")
				}
			})
		})
	}
}
