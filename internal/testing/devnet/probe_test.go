package devnet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesAreNotReadyAfterOneLosesItsReadiness(t *testing.T) {
	var isFailing [2]atomic.Bool
	var nodes []Node
	for index := range isFailing {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if isFailing[index].Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		node := Node{Name: fmt.Sprint("compute-", index), Path: t.TempDir()}
		config := fmt.Appendf(nil, "format_version = 1\nname = %q\ndebug_address = %q\n", node.Name, server.Listener.Addr())
		require.NoError(t, os.WriteFile(filepath.Join(node.Path, "node.toml"), config, 0o600))
		nodes = append(nodes, node)
	}
	for index := range isFailing {
		require.True(t, AreReady(t.Context(), nodes))
		isFailing[index].Store(true)
		require.False(t, AreReady(t.Context(), nodes))
		isFailing[index].Store(false)
	}
}
