package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListenerPresentsARenewedCertificate(t *testing.T) {
	directory := t.TempDir()
	server := &serverFlags{address: "127.0.0.1:0", certificatePath: filepath.Join(directory, "chain"), keyPath: filepath.Join(directory, "key")}
	trusted := x509.NewCertPool()
	writeCertificate := func(serialNumber int64) (writeKey func()) {
		publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
		require.NoError(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber), DNSNames: []string{"gateway"}, NotAfter: time.Now().Add(time.Hour)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
		trusted.AppendCertsFromPEM(chain)
		require.NoError(t, os.WriteFile(server.certificatePath, chain, 0o600))
		key, err := x509.MarshalPKCS8PrivateKey(privateKey)
		require.NoError(t, err)
		return func() {
			require.NoError(t, os.WriteFile(server.keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
		}
	}
	writeCertificate(1)()
	_, listener, err := server.openListener(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	fetchSerialNumber := func() int64 {
		connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: trusted, ServerName: "gateway"})
		require.NoError(t, err)
		defer func() { _ = connection.Close() }()
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.Int64()
	}

	writeKey := writeCertificate(2)
	require.EqualValues(t, 1, fetchSerialNumber(), "the new certificate still lacks its key")
	writeKey()
	require.EqualValues(t, 2, fetchSerialNumber())
}
