package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/frontend/relay"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
)

func newRelayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "relay",
		Short: "Serve the nodes' API over HTTP/JSON, for clients that verify by themselves",
		Long: "Forwards HTTP requests to registered nodes. The relay holds no key and verifies nothing, but it sees\n" +
			"the requests and answers, so each member runs its own. See docs/api.md.",
		Example: "  maren relay --allow-origin https://portal.example",
		Args:    cobra.NoArgs,
	}
	server := addServerFlags(command, "127.0.0.1:8471")
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesis, err := readGenesis(command, "")
		if err != nil {
			return err
		}
		relayHandler, err := relay.New(genesis)
		if err != nil {
			return err
		}
		defer relayHandler.Close()
		return server.serveHTTP(command, relayHandler)
	}
	return command
}

type serverFlags struct {
	address, certificatePath, keyPath string
	origins                           []string
	allowPlaintext                    bool
}

func addServerFlags(command *cobra.Command, defaultAddress string) *serverFlags {
	server, flags := &serverFlags{}, command.Flags()
	flags.StringVar(&server.address, "listen", defaultAddress, "`host:port` to listen on; port 0 selects a free one")
	flags.StringVar(&server.certificatePath, "tls-certificate", "", "PEM `file` with the certificate chain for HTTPS")
	flags.StringVar(&server.keyPath, "tls-key", "", "PEM `file` with the certificate's key")
	flags.BoolVar(&server.allowPlaintext, "allow-plaintext", false, "permit HTTP without TLS on an address other than loopback")
	flags.StringArrayVar(&server.origins, "allow-origin", nil, "`origin` of web pages that may send requests (repeatable)")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return server
}

// serveHTTP prints the server's URL, and serves until the command is interrupted.
func (s *serverFlags) serveHTTP(command *cobra.Command, handler http.Handler) error {
	scheme, listener, err := s.openListener(NewLogger(command))
	if err != nil {
		return fmt.Errorf("--listen=%s: %w", s.address, err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Listening on %s://%s\n", scheme, listener.Addr())
	return httpserver.Serve(command.Context(), listener, httpserver.AllowOrigins(s.origins, handler), NewLogger(command))
}

func (s *serverFlags) openListener(logger *slog.Logger) (scheme string, listener net.Listener, err error) {
	if s.certificatePath != "" {
		certificate, err := httpserver.LoadCertificate(s.certificatePath, s.keyPath, logger)
		if err == nil {
			listener, err = tls.Listen("tcp", s.address, ratelimit.LimitHandshakes(&tls.Config{GetCertificate: certificate.GetCurrent}))
		}
		return "https", listener, err
	}
	address, err := net.ResolveTCPAddr("tcp", s.address)
	if err != nil {
		return "", nil, err
	}
	if !address.IP.IsLoopback() && !s.allowPlaintext {
		return "", nil, errors.New("not a loopback address: set --tls-certificate and --tls-key, or --allow-plaintext behind a TLS proxy")
	}
	listener, err = net.Listen("tcp", address.String())
	return "http", listener, err
}
