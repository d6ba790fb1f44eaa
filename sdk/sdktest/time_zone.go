package sdktest

import (
	"os"
	"path/filepath"
	"runtime"
	"time"
)

// A module's local zone is UTC, and its other zones are those of the Go release that built it. This runs
// before the package-level declarations of the application under test.
func init() {
	time.Local = time.UTC
	//nolint:staticcheck // A test runs on the machine that compiled it, where GOROOT is valid.
	zonesPath := filepath.Join(runtime.GOROOT(), "lib", "time", "zoneinfo.zip")
	if err := os.Setenv("ZONEINFO", zonesPath); err != nil {
		panic(err)
	}
}
