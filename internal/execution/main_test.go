package execution

import (
	"fmt"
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
	return newVersionedWasmRuntime(t, name, protocol.LatestEngineVersion)
}

// runForEachEngine runs test once for each native code version. Engines 1 and 2 share theirs.
func runForEachEngine(t *testing.T, test func(t *testing.T, engineVersion uint32)) {
	for _, engineVersion := range []uint32{2, 3, protocol.LatestEngineVersion} {
		t.Run(fmt.Sprintf("engine_version=%d", engineVersion), func(t *testing.T) {
			t.Parallel()
			test(t, engineVersion)
		})
	}
}

func newVersionedWasmRuntime(t testing.TB, name string, engineVersion uint32) *testRuntime {
	build, _ := builtModules.LoadOrStore(name, sync.OnceValues(func() ([]byte, error) {
		if name == "hostile" {
			return buildHostileModule(t)
		}
		return build.CompileBundled(t.Context(), name)
	}))
	code, err := build.(func() ([]byte, error))()
	require.NoError(t, err)
	return startModule(t, code, engineVersion, filepath.Join(cacheDirectory, fmt.Sprint(name, "-", engineVersion)))
}

func startModule(t testing.TB, code []byte, engineVersion uint32, directory string) *testRuntime {
	guest, err := StartGuest(t.Context(), code, engineVersion, directory)
	require.NoError(t, err)
	t.Cleanup(guest.Close)
	descriptor := newDescriptor()
	descriptor.EngineVersion = engineVersion
	engine, err := LoadWasm(testChain, descriptor, guest)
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
