package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two names of the loopback interface stand for two machines.
func TestGeneratedHomesFormOneNetwork(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	clientHome := openNetwork(t, filepath.Join(outputDirectory, "client"))
	// "devnet up" selects no port below 10240.
	basePort := 9200 + 32*rand.N(32)
	clientHome.run("devnet", "generate", "--output", outputDirectory, "--hosts", "127.0.0.1=east,localhost=west", "--base-port", strconv.Itoa(basePort))
	east, west := openNetwork(t, filepath.Join(outputDirectory, "127.0.0.1")), openNetwork(t, filepath.Join(outputDirectory, "localhost"))
	east.run("devnet", "start", "--all")
	west.run("devnet", "start", "--all")
	clientHome.run("devnet", "wait")
	clientHome.run("tx", "kv", "put", `{"key":"k","value":7}`)

	for _, command := range []string{"wipe", "start", "ready"} {
		west.run("devnet", command, "compute-1")
	}
	require.Equal(t, "7", east.run("get", "kv", "k", "--node", "compute-1"))
}
