package build

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoSchemaIsDerivedIfAFunctionDeclaresATable(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeFiles(directory, map[string]string{"go.mod": "module example\n", "cmd/main.go": "package main\n"}))
	writeSource := func(name, declaration string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("package main\n"+declaration), 0o600))
	}
	const inFunction = `func get() { _ = sdk.NewTable[row]("stock/") }`
	writeSource("main.go", `var rows = sdk.NewTable[row]("stock/")`)
	writeSource("main_test.go", inFunction)
	require.NoError(t, checkTableDeclarations(t.Context(), directory))

	for _, declaration := range []string{inFunction, `var get = func() { _ = NewTable[row]("stock/") }`} {
		writeSource("main.go", declaration)
		_, err := DeriveSchema(t.Context(), filepath.Join(directory, "cmd"))
		require.ErrorContains(t, err, "main.go:2:")
		require.ErrorContains(t, err, "declares a table inside a function")
	}
}
