package cli

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaintextNeedsLoopback(t *testing.T) {
	_, _, err := (&serverFlags{address: ":0"}).openListener(slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "not a loopback address")
}

func TestListenerPresentsTheCertificate(t *testing.T) {
	// This server only supplies a certificate, and a client that trusts it.
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	certificate, path := issuer.TLS.Certificates[0], filepath.Join(t.TempDir(), "server.pem")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	scheme, listener, err := (&serverFlags{address: "127.0.0.1:0", certificatePath: path, keyPath: path}).openListener(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	response, err := issuer.Client().Get(scheme + "://" + listener.Addr().String())
	require.NoError(t, err)
	require.NotNil(t, response.TLS)
	require.NoError(t, response.Body.Close())
	require.NoError(t, listener.Close())
}
