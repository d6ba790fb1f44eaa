package ratelimit

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// net/http makes a map entry of about 100 bytes from a field of 4.
	parsedBytesPerHeaderByte = 24
	// readBufferBytes is what net/http can have read of the next request before it answers one.
	readBufferBytes = 4 << 10
)

// LimitHTTP bounds the connections of an HTTP/1 server, and the memory of the headers that they have not
// completed. server must serve the returned listener. listener must accept TCP or TLS connections.
func LimitHTTP(server *http.Server, listener net.Listener, maxConnections int) net.Listener {
	type connectionKey struct{}
	handler := server.Handler
	server.MaxHeaderBytes = protocol.MaxHeaderBytes
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	// The hook cannot mark the start of a request: net/http omits StateActive if it had buffered the whole header.
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			connection.(*httpConnection).endRequest()
		}
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A refused header stays charged until its connection is closed.
		if count := countFields(request); count > protocol.MaxHeaderFields {
			writer.Header().Set("Connection", "close")
			http.Error(writer, fmt.Sprintf("field_count=%d exceeds max_header_fields=%d", count, protocol.MaxHeaderFields), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		request.Context().Value(connectionKey{}).(*httpConnection).startRequest()
		handler.ServeHTTP(writer, request)
	})
	return httpListener{listener, NewBudget(maxConnections, protocol.MaxPendingHeaderBytes)}
}

func countFields(request *http.Request) int {
	count := len(request.Trailer)
	for _, values := range request.Header {
		count += len(values)
	}
	return count
}

type httpListener struct {
	net.Listener
	budget *Budget
}

func (l httpListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	evict := connection.Close
	// Closing a TLS connection writes an alert, which can block.
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		evict = secured.NetConn().Close
	}
	return &httpConnection{halfCloser: connection.(halfCloser), reservation: l.budget.OpenReservation(connection.RemoteAddr().String(), evict)}, nil
}

// halfCloser lets net/http deliver a refusal to a client that is still writing.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// httpConnection charges all that it reads between two requests as a header.
type httpConnection struct {
	halfCloser
	reservation *Reservation
	// isHandling is atomic, because net/http reads in the background to notice a closed connection.
	isHandling    atomic.Bool
	lastReadBytes int
}

func (c *httpConnection) Read(buffer []byte) (int, error) {
	count, err := c.halfCloser.Read(buffer)
	if len(buffer) > 1 { // The background read takes one byte, and leaves the read buffer as it is.
		c.lastReadBytes = count
	}
	if !c.isHandling.Load() {
		c.reservation.AddBytes(count * parsedBytesPerHeaderByte)
	}
	// net/http gives this answer only on a connection of the type *tls.Conn.
	if plaintext, found := errors.AsType[tls.RecordHeaderError](err); found && plaintext.Conn != nil {
		_, writeErr := io.WriteString(plaintext.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nexpected HTTPS\n")
		err = errors.Join(err, writeErr, plaintext.Conn.Close())
	}
	return count, err
}

func (c *httpConnection) startRequest() {
	c.isHandling.Store(true)
	c.reservation.AddBytes(-c.reservation.AddBytes(0))
}

func (c *httpConnection) endRequest() {
	c.isHandling.Store(false)
	c.reservation.recordProgress()
	c.reservation.AddBytes(min(c.lastReadBytes, readBufferBytes) * parsedBytesPerHeaderByte)
}

func (c *httpConnection) Close() error {
	c.reservation.Close()
	return c.halfCloser.Close()
}
