package main

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/testcli"
)

func executeArguments(t *testing.T, arguments ...string) (status int, output string) {
	var buffer bytes.Buffer
	status = cli.Execute(t.Context(), testcli.NewTools(), arguments, strings.NewReader(""), &buffer, &buffer)
	return status, buffer.String()
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for pending := []*cobra.Command{cli.NewRootCommand(testcli.NewTools())}; len(pending) > 0; pending = pending[1:] {
		command := pending[0]
		pending = append(pending, command.Commands()...)
		if !command.Hidden && !command.HasSubCommands() {
			assert.Contains(t, command.Example, command.CommandPath())
		}
	}
}

func TestUsageErrorNamesTheCause(t *testing.T) {
	homePath := filepath.Join(t.TempDir(), "home")
	for line, expected := range map[string]string{
		"statsu":                            `unknown command "statsu"`,
		"receipt check":                     `unknown command "check"`,
		"get kv":                            "maren get RUNTIME KEY",
		"get kv k":                          `run "maren devnet up"`,
		"devnet kill":                       "either node names or --all",
		"devnet up --validators 0":          "expected a positive integer",
		"devnet up --validators 3":          "--validators=3 is below 4",
		"devnet up --committee 7":           "expected sizes such as 7+5",
		"devnet up --epoch 20":              "missing unit",
		"devnet up --trace /missing/t.json": "no such file",
	} {
		status, output := executeArguments(t, append(strings.Fields(line), "--home", homePath)...)
		assert.Equal(t, 1, status, line)
		assert.Contains(t, output, expected)
		assert.NoDirExists(t, homePath, line)
	}
}

func TestCompletionOffersRuntimesAndNodes(t *testing.T) {
	outputDirectory := t.TempDir()
	status, output := executeArguments(t, "devnet", "generate", "--hosts", "localhost", "--output", outputDirectory)
	require.Zero(t, status, output)
	t.Setenv("MAREN_HOME", filepath.Join(outputDirectory, "localhost"))

	_, output = executeArguments(t, cobra.ShellCompRequestCmd, "tx", "")
	assert.Contains(t, output, "pharmacy\n")
	_, output = executeArguments(t, cobra.ShellCompRequestCmd, "devnet", "kill", "")
	assert.Contains(t, output, "validator-3\n")
}
