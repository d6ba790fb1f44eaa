package httpserver_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

func TestIncompleteBodiesLeaveLittleGarbage(t *testing.T) {
	const bodyCount, maxBytes = 100, 4 << 20
	content := bytes.Repeat([]byte("abcdefg"), maxBytes/7)
	readBody := func(end error) ([]byte, error) {
		request := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(bytes.NewReader(content), iotest.ErrReader(end)))
		return httpserver.ReadBody(httptest.NewRecorder(), request, maxBytes)
	}
	complete, err := readBody(io.EOF)
	require.NoError(t, err)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range bodyCount {
		_, err := readBody(io.ErrUnexpectedEOF)
		require.Error(t, err)
	}
	runtime.ReadMemStats(&after)
	// The race detector makes a sync.Pool drop a quarter of its items.
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(bodyCount*maxBytes/2))
	require.Equal(t, content, complete)
}
