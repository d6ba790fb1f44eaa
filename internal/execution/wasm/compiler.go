package wasm

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"golang.org/x/sys/cpu"
)

const digestSuffix = ".sha256"

// newCompilerConfig never selects wazero's interpreter, as its default does where the compiler cannot run.
// The interpreter has a lower limit on call depth, and is too slow to reach the fuel limit in time.
func newCompilerConfig(cacheDirectory string) (wazero.RuntimeConfig, error) {
	// wazero emits POPCNT without testing for it.
	if runtime.GOARCH != "arm64" && (runtime.GOARCH != "amd64" || !cpu.X86.HasSSE41 || !cpu.X86.HasPOPCNT) {
		return nil, fmt.Errorf("WebAssembly needs arm64, or amd64 with SSE4.1 and POPCNT, which this processor of architecture=%s is not", runtime.GOARCH)
	}
	cache, err := wazero.NewCompilationCacheWithDir(cacheDirectory)
	if err != nil {
		return nil, err
	}
	config := wazero.NewRuntimeConfigCompiler().WithCoreFeatures(api.CoreFeaturesV2).WithDebugInfoEnabled(false)
	return config.WithCompilationCache(cache), nil
}

// visitCacheEntries calls visit with the path of each file of native code in a cache directory. It ignores
// a file that another process removes meanwhile.
func visitCacheEntries(cacheDirectory string, visit func(path string) error) error {
	// wazero has a directory for each of its versions, and names each entry by a hash.
	names, err := fs.Glob(os.DirFS(cacheDirectory), "*/"+strings.Repeat("[0-9a-f]", 2*sha256.Size))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := visit(filepath.Join(cacheDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("check compilation cache: %w", err)
		}
	}
	return nil
}

// removeIfDamaged removes a cache entry unless it matches its recorded digest. wazero's own checksum omits
// the table of function offsets, in which one flipped bit can select another function.
func removeIfDamaged(path string) error {
	recorded, recordErr := os.ReadFile(path + digestSuffix)
	actual, hashErr := hashFile(path)
	if recordErr == nil && hashErr == nil && bytes.Equal(recorded, actual) {
		return nil
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.Remove(path + digestSuffix)
}

// recordDigest stores the digest of a new cache entry. A crash meanwhile only costs another compilation.
func recordDigest(path string) error {
	if _, err := os.Stat(path + digestSuffix); err == nil {
		return nil
	}
	digest, err := hashFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path+digestSuffix, digest, 0o600)
}

func hashFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return nil, err
	}
	return digest.Sum(nil), nil
}
