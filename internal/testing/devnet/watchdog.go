package devnet

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
)

// The watchdog inherits the flock on this file, and holds it until it exits.
const watchdogLockFileName = "watchdog.lock"

// watchdog is a process that stops the network if its supervisor exits without disarming it, as
// after SIGKILL. Unlike a parent-death signal, it also covers nodes that other commands started.
type watchdog struct {
	homePath string
	// input is the only write end of the watchdog's standard input, so the kernel closes the pipe
	// when the supervisor exits.
	input *os.File
}

// startWatchdog first waits for the previous watchdog, which may still be stopping nodes.
func startWatchdog(homePath string, temporary bool) (*watchdog, error) {
	lock, err := acquireWatchdogLock(homePath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	command := &exec.Cmd{Stdin: reader, ExtraFiles: []*os.File{lock}}
	if err := startDetached(command, "devnet", "watchdog", homePath, "--temporary="+strconv.FormatBool(temporary)); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return &watchdog{homePath: homePath, input: writer}, nil
}

// disarm makes the watchdog exit without stopping anything, and waits for that.
func (w *watchdog) disarm() error {
	// The write fails only if the watchdog has already exited.
	_, _ = w.input.Write([]byte{0})
	_ = w.input.Close()
	lock, err := acquireWatchdogLock(w.homePath)
	if err != nil {
		return err
	}
	return lock.Close()
}

func acquireWatchdogLock(homePath string) (*os.File, error) {
	return openLocked(filepath.Join(homePath, watchdogLockFileName), syscall.LOCK_EX)
}

// RunWatchdog is the body of the watchdog process. Unless input delivers a byte before it ends,
// it stops the home's nodes, and deletes a temporary home.
func RunWatchdog(homePath string, temporary bool, input io.Reader) error {
	if _, err := io.ReadFull(input, make([]byte, 1)); err == nil {
		return nil
	}
	if err := stopAllProcesses(homePath); err != nil || !temporary {
		return err
	}
	return os.RemoveAll(homePath)
}
