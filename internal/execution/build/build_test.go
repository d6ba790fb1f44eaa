package build

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProjectBuildsOfflineAndReproducibly(t *testing.T) {
	t.Setenv("GOPROXY", "off")
	original, copied := filepath.Join(t.TempDir(), "visits"), filepath.Join(t.TempDir(), "another path")
	require.NoError(t, CreateProject(t.Context(), original))
	require.ErrorContains(t, CreateProject(t.Context(), original), "not empty")
	_, err := runGo(t.Context(), original, nil, "test", "-vet=off", "./...")
	require.NoError(t, err)
	expected, err := Build(t.Context(), original)
	require.NoError(t, err)

	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.NoError(t, writeFiles(copied, map[string]string{"main.go": strings.ReplaceAll(mainTemplate, "\n", "\r\n")}))
	t.Setenv("GOFLAGS", "-gcflags=-N")
	t.Setenv("GOEXPERIMENT", "nogreenteagc")
	actual, err := Build(t.Context(), copied)
	require.NoError(t, err)
	require.Equal(t, sha256.Sum256(expected), sha256.Sum256(actual))

	require.NoError(t, writeFiles(copied, map[string]string{"broken.go": "package main\nvar _ = missing\n"}))
	_, err = Build(t.Context(), copied)
	require.ErrorContains(t, err, "undefined: missing")

	require.NoError(t, writeFiles(original, map[string]string{"main.go": mainTemplate + `var _ = sdk.NewTable[bool]("count")`}))
	_, err = Build(t.Context(), original)
	require.ErrorContains(t, err, `table "count" contains the keys of table "counter/"`)
}
