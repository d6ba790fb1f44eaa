package httpserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
)

const (
	// Each pending request holds a connection. The others carry the refusals.
	maxConnections = MaxPendingRequests + 4096
	// requestTimeout bounds reading a request and writing its response, not computing that.
	requestTimeout  = 30 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second
)

// Serve answers HTTP/1.1 until ctx ends. Running requests then have shutdownTimeout to finish before their
// connections close. It offers no HTTP/2, whose frames and streams net/http bounds only per connection.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{Handler: handler, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}
	// Connections must not take the descriptors that the database and the links to nodes need.
	listener = ratelimit.LimitHTTP(server, listener, min(maxConnections, ratelimit.GetDescriptorLimit()/2))
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		return server.Close()
	}
	return nil
}

// AllowOrigins lets the web pages of the given origins, such as "https://portal.example", call handler.
func AllowOrigins(origins []string, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Vary", "Origin")
		if origin := request.Header.Get("Origin"); slices.Contains(origins, origin) {
			header.Set("Access-Control-Allow-Origin", origin)
			if request.Method == http.MethodOptions {
				header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Idempotency-Key, Idempotency-Key-Time, Idempotency-First-Attempt, Last-Event-ID")
				header.Set("Access-Control-Max-Age", "3600")
				writer.WriteHeader(http.StatusNoContent)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
