package build

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoSchemaIsDerivedIfAFunctionDeclaresATable(t *testing.T) {
	directory := t.TempDir()
	project := filepath.Join(directory, "stock")
	require.NoError(t, CreateProject(t.Context(), project))
	_, err := runGo(t.Context(), project, nil, "mod", "edit", "-require=example.com/library@v0.0.0", "-replace=example.com/library=../library")
	require.NoError(t, err)
	const header = "package library\nimport \"" + modulePath + "/sdk\"\n"
	const inFunction = `func get() { _ = sdk.NewTable[bool]("stock/") }`
	require.NoError(t, writeFiles(directory, map[string]string{
		"stock/library.go":       "package main\nimport _ \"example.com/library\"\n",
		"library/go.mod":         "module example.com/library\n",
		"library/tables.go":      header + `var rows = sdk.NewTable[bool]("stock/")`,
		"library/tables_test.go": header + inFunction,
	}))
	require.NoError(t, CheckTableDeclarations(t.Context(), project))

	for _, declaration := range []string{inFunction, `var get = func() { _ = NewTable[bool]("stock/") }`, `var declare = sdk.NewTable[bool]`} {
		require.NoError(t, writeFiles(directory, map[string]string{"library/tables.go": header + declaration}))
		_, err := DeriveSchema(t.Context(), project)
		require.ErrorContains(t, err, "tables.go:3:")
		require.ErrorContains(t, err, "declares a table inside a function")
	}
}
