package explorer

import (
	"embed"
	"io/fs"
	"net/http"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// With Trusted Types and no policy, the browser refuses to parse any string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embedded embed.FS

// Server answers the requests of the explorer's page.
type Server struct {
	routes  http.ServeMux
	monitor *monitor
}

// NewServer returns a Server, which reads the ledger and probes the nodes until it is closed.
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
	s := &Server{monitor: startMonitor(genesis.ChainId, ledger)}
	s.routes.Handle("GET /", http.FileServerFS(files))
	s.routes.HandleFunc("GET /genesis.json", func(writer http.ResponseWriter, _ *http.Request) {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", encodedGenesis)
	})
	s.routes.HandleFunc("GET /snapshot.json", func(writer http.ResponseWriter, _ *http.Request) {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", *s.monitor.encoded.Load())
	})
	return s, nil
}

// Close stops polling and closes all connections to nodes.
func (s *Server) Close() { s.monitor.close() }

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	s.routes.ServeHTTP(writer, request)
}
