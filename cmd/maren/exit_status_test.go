package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	processRoleVariable = "MAREN_TEST_PROCESS_ROLE"
	readyLine           = "ready\n"
)

// TestMain runs the roles of the processes that the tests below start.
func TestMain(m *testing.M) {
	role := os.Getenv(processRoleVariable)
	if childRole, isParent := strings.CutPrefix(role, "parent of "); isParent {
		_ = os.Setenv(processRoleVariable, childRole)
		os.Exit(runInChildProcess())
	}
	switch role {
	case "":
		os.Exit(m.Run())
	case "panic":
		reader, writer, _ := os.Pipe()
		os.Stdin = reader
		go func() {
			// This exceeds the buffer of a pipe, so it returns only once the command is reading.
			_, _ = writer.Write(make([]byte, 512<<10))
			panic("in a background goroutine")
		}()
		main()
	case "status":
		os.Exit(3)
	case "wait":
		_, _ = os.Stdout.WriteString(readyLine)
		_, _ = os.Stdin.Read(make([]byte, 1))
	}
}

func buildProcess(t *testing.T, role string, arguments ...string) *exec.Cmd {
	process := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	process.Env = append(os.Environ(), processRoleVariable+"="+role)
	return process
}

func TestPanicGivesNoDocumentedExitStatus(t *testing.T) {
	outputDirectory := t.TempDir()
	status, output := executeArguments(t, "devnet", "generate", "--hosts", "localhost", "--output", outputDirectory)
	require.Zero(t, status, output)
	for role, expectedState := range map[string]string{"panic": "signal: abort", "parent of panic": "exit status 134"} {
		process := buildProcess(t, role, "tx", "kv", "put", "-", "--home", outputDirectory+"/localhost")
		output, err := process.CombinedOutput()
		require.Contains(t, string(output), "panic: in a background goroutine")
		require.ErrorContains(t, err, expectedState)
	}
}

func TestParentProcessPassesOnStatusesAndSignals(t *testing.T) {
	require.EqualError(t, buildProcess(t, "parent of status").Run(), "exit status 3")

	process := buildProcess(t, "parent of wait")
	_, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = output.Read(make([]byte, len(readyLine)))
	require.NoError(t, err)
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, process.Wait(), "exit status 143")
}
