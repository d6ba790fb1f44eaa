package explorer

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	refreshInterval = time.Second
	// refreshTimeout leaves time to pass over several unresponsive validators.
	refreshTimeout = 8 * time.Second
	// With Trusted Types and no policy, the browser refuses to parse any string as markup.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed static
var embedded embed.FS

// Server answers the requests of the explorer's page.
type Server struct {
	routes      http.ServeMux
	ledger      *ledgerclient.Client
	encoded     atomic.Pointer[[]byte]
	stopPolling context.CancelFunc
	poller      sync.WaitGroup
}

// NewServer returns a Server, which polls the validators until it is closed.
func NewServer(genesis *pb.Genesis) (*Server, error) {
	files, err := fs.Sub(embedded, "static")
	if err != nil {
		return nil, err
	}
	encodedGenesis, err := protocol.EncodeJSON(genesis)
	if err != nil {
		return nil, err
	}
	ledger, err := ledgerclient.New(genesis, ledgerclient.Options{})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{ledger: ledger, stopPolling: cancel}
	s.routes.Handle("GET /", http.FileServerFS(files))
	s.routes.HandleFunc("GET /genesis.json", func(writer http.ResponseWriter, _ *http.Request) {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", encodedGenesis)
	})
	s.routes.HandleFunc("GET /snapshot.json", func(writer http.ResponseWriter, _ *http.Request) {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", *s.encoded.Load())
	})
	initial := snapshot{ChainID: genesis.ChainId}
	s.publishSnapshot(initial)
	s.poller.Go(func() { s.pollLedger(ctx, initial) })
	return s, nil
}

// Close stops polling and closes all connections to validators.
func (s *Server) Close() {
	s.stopPolling()
	s.poller.Wait()
	s.ledger.Close()
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	s.routes.ServeHTTP(writer, request)
}

func (s *Server) pollLedger(ctx context.Context, current snapshot) {
	var samples history
	for ticks := time.Tick(refreshInterval); ; {
		readCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
		state, err := readState(readCtx, s.ledger)
		cancel()
		if err != nil {
			current.Error = err.Error()
		} else {
			samples = samples.addSample(state)
			current.Error, current.Network = "", describeNetwork(state, samples)
		}
		s.publishSnapshot(current)
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) publishSnapshot(current snapshot) {
	current.TimeUnixMs = time.Now().UnixMilli()
	encoded, err := json.Marshal(current)
	if err != nil {
		// Only a rate that is not finite could cause this, and sample times ascend strictly.
		panic(err)
	}
	s.encoded.Store(&encoded)
}
