//go:build !linux

package execution

import (
	"os"
	"os/exec"
)

func findExecutable() (string, error) { return os.Executable() }

func startCommand(command *exec.Cmd) error { return command.Start() }

// confineProcess adds nothing to wazero's sandbox on systems other than Linux.
func confineProcess() error { return nil }
