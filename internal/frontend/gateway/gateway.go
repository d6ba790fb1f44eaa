package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed" // for the OpenAPI description
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/frontend/relay"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxBodyBytes leaves room for whitespace around the largest transaction.
	maxBodyBytes = 2 * protocol.MaxTransactionBytes
)

//go:embed openapi.json
var openAPIDescription []byte

// Config configures a Gateway. All fields are required.
type Config struct {
	Client *client.Client
	Key    *protocol.PrivateKey
	// Relay serves the paths under relay.PathPrefix.
	Relay          http.Handler
	Token          string
	StateDirectory string
	// KeyRetention is how long an idempotency key is remembered after its first use.
	KeyRetention time.Duration
	// RequestTimeout bounds a request, and the silence of an event stream.
	RequestTimeout time.Duration
	Logger         *slog.Logger
}

// Gateway is an http.Handler.
type Gateway struct {
	http.Handler
	config   Config
	executor *idempotency.Executor
	secret   protocol.AccountSecret
	// pendingBytes is charged only for holders of the token, so it refuses the newest request.
	pendingBytes *semaphore.Weighted
	// unsentEventBytes is the part of pendingBytes that event streams are writing.
	unsentEventBytes *semaphore.Weighted
	stopPurging      context.CancelFunc
	purging          sync.WaitGroup
}

// Open returns a Gateway, which holds the lock of its state directory until it is closed.
func Open(config Config) (*Gateway, error) {
	executor, err := idempotency.Open(filepath.Join(config.StateDirectory, "idempotency"), config.Client, config.Key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	routes := http.NewServeMux()
	g := &Gateway{
		Handler: routes, config: config, executor: executor, secret: config.Client.LightClient().Chain().DeriveAccountSecret(config.Key),
		pendingBytes: semaphore.NewWeighted(httpserver.MaxPendingBytes), unsentEventBytes: semaphore.NewWeighted(maxUnsentEventBytes),
		stopPurging: cancel,
	}
	for pattern, handler := range map[string]httpserver.HandlerFunc{
		"POST /v1/runtimes/{runtime}/transactions":             acceptParameters(g.applyTimeout(g.submitTransaction), "include_call"),
		"POST /v1/runtimes/{runtime}/proofs":                   acceptParameters(g.applyTimeout(g.proveValue), "key", "min_round"),
		"GET /v1/runtimes/{runtime}/transactions/{id}":         acceptParameters(g.applyTimeout(g.getOutcome)),
		"GET /v1/runtimes/{runtime}/transactions/{id}/receipt": acceptParameters(g.applyTimeout(g.getReceipt)),
		"GET /v1/runtimes/{runtime}/value":                     acceptParameters(g.applyTimeout(g.getValue), "key", "min_round"),
		"GET /v1/runtimes/{runtime}/entries":                   acceptParameters(g.applyTimeout(g.listEntries), "prefix", "after", "new_read", "page", "limit", "min_round"),
		"GET /v1/runtimes/{runtime}/events":                    acceptParameters(g.applyTimeout(g.listEvents), "cursor", "limit", "roles"),
		"GET /v1/runtimes/{runtime}/events/stream":             acceptParameters(g.streamEvents, "cursor", "roles"),
		"GET /v1/runtimes/{runtime}/changes":                   acceptParameters(g.applyTimeout(g.listChanges), "cursor", "after_round"),
		"GET /v1/runtimes/{runtime}/changes/stream":            acceptParameters(g.streamChanges, "cursor", "after_round"),
		"GET /v1/status":                                       acceptParameters(g.applyTimeout(g.getStatus)),
		relay.PathPrefix:                                       g.relayCall,
		"/":                                                    httpserver.RefuseUnknownRoute,
	} {
		routes.Handle(pattern, g.admitRequests(handler))
	}
	routes.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", openAPIDescription)
	})
	g.purging.Go(func() { g.purgeKeys(ctx) })
	return g, nil
}

// Close waits for running submissions; stop the server first.
func (g *Gateway) Close() error {
	g.stopPurging()
	g.purging.Wait()
	return g.executor.Close()
}

func (g *Gateway) admitRequests(handler httpserver.HandlerFunc) httpserver.HandlerFunc {
	expectedHash := sha256.Sum256([]byte(g.config.Token))
	return func(writer http.ResponseWriter, request *http.Request) error {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if hash := sha256.Sum256([]byte(strings.TrimSpace(token))); !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare(hash[:], expectedHash[:]) != 1 {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			return httpserver.Errorf(http.StatusUnauthorized, "unauthorized", `expected the header "Authorization: Bearer TOKEN" with the gateway's token`)
		}
		sizeBytes := int64(httpserver.ComputeRequestBytes(request, maxBodyBytes))
		if !g.pendingBytes.TryAcquire(sizeBytes) {
			return httpserver.ErrPendingBytes
		}
		defer g.pendingBytes.Release(sizeBytes)
		if err := handler(writer, request); err != nil {
			return convertError(err)
		}
		return nil
	}
}

func (g *Gateway) applyTimeout(handler queryHandler) queryHandler {
	return func(writer http.ResponseWriter, request *http.Request, q query) error {
		ctx, cancel := context.WithTimeout(request.Context(), g.config.RequestTimeout)
		defer cancel()
		return handler(writer, request.WithContext(ctx), q)
	}
}

func (g *Gateway) relayCall(writer http.ResponseWriter, request *http.Request) error {
	g.config.Relay.ServeHTTP(writer, request)
	return nil
}
