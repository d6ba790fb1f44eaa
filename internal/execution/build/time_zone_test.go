package build

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Both "go test" and a build run this initialization.
const timeZoneSource = `package main

import "time"

func init() {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		panic(err)
	}
	instant := time.Date(2025, time.June, 30, 22, 30, 0, 0, time.UTC)
	if instant.In(berlin).Day() != 1 || instant.Local().Day() != 30 {
		panic("wrong date")
	}
}
`

func TestTimeZonesAreTheSameInTestsAndModules(t *testing.T) {
	project := filepath.Join(t.TempDir(), "visits")
	require.NoError(t, CreateProject(t.Context(), project))
	require.NoError(t, writeFiles(project, map[string]string{"zone.go": timeZoneSource}))
	_, err := runGo(t.Context(), project, append(os.Environ(), "TZ=Asia/Tokyo"), "test", "-vet=off", ".")
	require.NoError(t, err)
	_, err = Build(t.Context(), project)
	require.NoError(t, err)
}
