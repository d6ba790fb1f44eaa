package e2e

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startProxy forwards connections from a new loopback address to target, and writes each direction
// of each connection to a file of its own in captureDirectory.
func startProxy(t *testing.T, target, captureDirectory string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(func() {
		assert.NoError(t, listener.Close())
		tasks.Wait()
	})
	forwardBytes := func(destination, source net.Conn) {
		closeBoth := func() { _, _ = source.Close(), destination.Close() }
		defer closeBoth()
		defer context.AfterFunc(t.Context(), closeBoth)()
		if capture, err := os.CreateTemp(captureDirectory, ""); assert.NoError(t, err) {
			_, _ = io.Copy(io.MultiWriter(capture, destination), source)
			assert.NoError(t, capture.Close())
		}
	}
	tasks.Go(func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := net.Dial("tcp", target)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			tasks.Go(func() { forwardBytes(dialed, accepted) })
			tasks.Go(func() { forwardBytes(accepted, dialed) })
		}
	})
	return listener.Addr().String()
}
