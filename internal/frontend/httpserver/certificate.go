package httpserver

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"log/slog"
	"sync"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

// Certificate follows the files of a TLS certificate and its key, so that a renewal needs no restart.
type Certificate struct {
	chainPath, keyPath string
	logger             *slog.Logger

	mutex sync.Mutex
	// chainPEM and keyPEM are the contents last read, which need not be those of current.
	chainPEM, keyPEM []byte
	current          *tls.Certificate
}

// LoadCertificate reads two PEM files.
func LoadCertificate(chainPath, keyPath string, logger *slog.Logger) (*Certificate, error) {
	c := &Certificate{chainPath: chainPath, keyPath: keyPath, logger: logger}
	return c, c.readFiles()
}

// GetCurrent implements tls.Config.GetCertificate. While the files hold no valid pair, as in the middle of
// a renewal, it returns the last valid one.
func (c *Certificate) GetCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.readFiles(); err != nil {
		c.logger.Warn("cannot load the changed TLS certificate", "certificate_file", c.chainPath, "error", err)
	}
	return c.current, nil
}

// readFiles reports each invalid content only once.
func (c *Certificate) readFiles() error {
	chainPEM, chainErr := configfile.ReadText(c.chainPath, "PEM")
	keyPEM, keyErr := configfile.ReadText(c.keyPath, "PEM")
	if c.current != nil && bytes.Equal(chainPEM, c.chainPEM) && bytes.Equal(keyPEM, c.keyPEM) {
		return nil
	}
	c.chainPEM, c.keyPEM = chainPEM, keyPEM
	loaded, pairErr := tls.X509KeyPair(chainPEM, keyPEM)
	if pairErr == nil {
		c.current = &loaded
	}
	return cmp.Or(chainErr, keyErr, pairErr)
}
