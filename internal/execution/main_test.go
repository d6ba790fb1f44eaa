package execution

import (
	"log"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/build"
	"github.com/maren-ledger/maren/protocol"
)

// cacheDirectory lets the tests compile each module once.
var cacheDirectory string

func TestMain(m *testing.M) {
	var err error
	if cacheDirectory, err = os.MkdirTemp("", "engine-test"); err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := os.RemoveAll(cacheDirectory); err != nil {
		log.Fatal(err)
	}
}

var builtModules sync.Map

// newWasmRuntime runs a bundled application, or "hostile", in a guest process.
func newWasmRuntime(t testing.TB, name string) *testRuntime {
	build, _ := builtModules.LoadOrStore(name, sync.OnceValues(func() ([]byte, error) {
		if name == "hostile" {
			return buildHostileModule(t)
		}
		return build.CompileBundled(t.Context(), name)
	}))
	code, err := build.(func() ([]byte, error))()
	require.NoError(t, err)
	return startModule(t, code, filepath.Join(cacheDirectory, name))
}

func startModule(t testing.TB, code []byte, directory string) *testRuntime {
	guest, err := StartGuest(t.Context(), code, protocol.LatestEngineVersion, directory)
	require.NoError(t, err)
	t.Cleanup(guest.Close)
	engine, err := LoadWasm(testChain, newDescriptor(), guest)
	require.NoError(t, err)
	return newTestRuntime(t, engine)
}

func buildHostileModule(t testing.TB) ([]byte, error) {
	source, err := os.ReadFile("testdata/hostile/main.go")
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "hostile")
	require.NoError(t, build.CreateProject(t.Context(), directory))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.go"), source, 0o600))
	return build.Build(t.Context(), directory)
}

// selectCount returns the number of iterations of a seeded test.
func selectCount(fullCount, shortCount int) int {
	if testing.Short() {
		return shortCount
	}
	return fullCount
}
