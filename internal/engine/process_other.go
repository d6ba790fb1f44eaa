//go:build !linux

package engine

import "os"

func findExecutable() (string, error) { return os.Executable() }

// confineProcess adds nothing to wazero's sandbox on systems other than Linux.
func confineProcess() error { return nil }
