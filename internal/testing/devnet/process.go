package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/wait"
)

const (
	logFileName = "node.log"
	// A node inherits the flock on this file from its parent. The lock covers the time from fork
	// until the node locks its directory, in which it would otherwise appear to be stopped.
	spawnLockFileName = "spawn.lock"
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 15 * time.Second
	// transitionTimeout bounds the wait for a process to lock its directory or to exit after SIGKILL.
	transitionTimeout = time.Minute
	logTailLines      = 20
	logTailBytes      = 16 << 10
)

// Node controls the process of one node directory.
type Node struct {
	Name, Path string
}

// GetLogPath returns the file to which the node's output is appended.
func (n Node) GetLogPath() string { return filepath.Join(n.Path, logFileName) }

// FindPID returns the ID of the process that has the node's directory open, or 0.
func (n Node) FindPID() (int, error) { return configfile.FindLockOwner(nodedir.GetLockPath(n.Path)) }

// IsRunning reports whether the node has a process, which may be starting, paused or exiting.
func (n Node) IsRunning() (bool, error) {
	if pid, err := n.FindPID(); pid != 0 || err != nil {
		return pid != 0, err
	}
	probe, err := openLocked(filepath.Join(n.Path, spawnLockFileName), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return false, probe.Close()
}

// Pause suspends the node's process.
func (n Node) Pause() error { return n.signalRunning(syscall.SIGSTOP) }

// Resume continues the node's process.
func (n Node) Resume() error { return n.signalRunning(syscall.SIGCONT) }

// Kill sends SIGKILL to the node's process, if it has one, and waits for it to exit.
func (n Node) Kill() error { return n.terminate(transitionTimeout, syscall.SIGKILL) }

// Stop shuts the node down, also if it is paused, and kills it after shutdownTimeout.
func (n Node) Stop() error {
	if err := n.terminate(shutdownTimeout, syscall.SIGTERM, syscall.SIGCONT); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return n.Kill()
}

// Wipe kills the node and deletes its data.
func (n Node) Wipe() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return nodedir.WipeData(n.Path)
}

// SetFault selects the node's Byzantine behaviour.
func (n Node) SetFault(kind fault.Kind) error {
	keys, err := nodedir.ReadKeys(n.Path)
	if err != nil {
		return err
	}
	return fault.SetKind(n.Path, keys.Consensus != nil, kind)
}

// spawn starts the node's process unless it has one.
func (n Node) spawn() (spawned bool, err error) { return n.spawnCommand("node", "run", n.Path) }

func (n Node) spawnCommand(arguments ...string) (spawned bool, err error) {
	var lock *os.File
	err = wait.Until(context.Background(), processPollInterval, func() (bool, error) {
		if running, err := n.IsRunning(); running || err != nil {
			return true, err
		}
		lock, err = openLocked(filepath.Join(n.Path, spawnLockFileName), syscall.LOCK_EX|syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			// A concurrent spawn or IsRunning holds the lock; the next iteration tells which.
			return false, nil
		}
		return true, err
	})
	if lock == nil {
		return false, err
	}
	defer func() { _ = lock.Close() }()
	log, err := os.OpenFile(n.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return false, err
	}
	defer func() { _ = log.Close() }()
	err = startDetached(&exec.Cmd{Stdout: log, Stderr: log, ExtraFiles: []*os.File{lock}}, arguments...)
	return err == nil, err
}

func (n Node) signalRunning(signal syscall.Signal) error {
	ctx, cancel := context.WithTimeout(context.Background(), transitionTimeout)
	defer cancel()
	sent, err := n.sendSignals(ctx, signal)
	if err == nil && !sent {
		return fmt.Errorf("node=%s is not running", n.Name)
	}
	return err
}

func (n Node) terminate(timeout time.Duration, signals ...syscall.Signal) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	sent, err := n.sendSignals(ctx, signals...)
	if sent && err == nil {
		err = wait.Until(ctx, processPollInterval, func() (bool, error) {
			running, err := n.IsRunning()
			return !running, err
		})
	}
	if err != nil {
		return fmt.Errorf("stop node=%s: %w", n.Name, err)
	}
	return nil
}

// sendSignals signals the owner of the node directory's lock. If the node's process is starting
// or exiting, it waits for that to finish.
func (n Node) sendSignals(ctx context.Context, signals ...syscall.Signal) (sent bool, err error) {
	err = wait.Until(ctx, processPollInterval, func() (bool, error) {
		if sent, err = signalLockOwner(nodedir.GetLockPath(n.Path), signals...); sent || err != nil {
			return true, err
		}
		running, err := n.IsRunning()
		return !running, err
	})
	return sent, err
}

// describeExit returns the error for a node that should be running, with the end of its log.
func (n Node) describeExit() error {
	tail, err := readTail(n.GetLogPath())
	if err != nil {
		return fmt.Errorf("node=%s is not running: %w", n.Name, err)
	}
	return fmt.Errorf("node=%s is not running; %s ends with:\n%s", n.Name, n.GetLogPath(), tail)
}

func readTail(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-logTailBytes), logTailBytes))
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return "  " + strings.Join(lines[max(0, len(lines)-logTailLines):], "\n  "), err
}

func signalLockOwner(lockPath string, signals ...syscall.Signal) (sent bool, err error) {
	pid, err := configfile.FindLockOwner(lockPath)
	if pid == 0 {
		return false, err
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return false, fmt.Errorf("send signal=%d to pid=%d: %w", signal, pid, err)
		}
	}
	return true, nil
}

// openLocked applies flock(2) to the file at path. Unlike a filelock, child processes that
// inherit the descriptor keep the lock.
func openLocked(path string, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		_ = file.Close()
		return nil, &os.PathError{Op: "lock", Path: path, Err: err}
	}
	return file, nil
}

// startDetached runs the current binary in a new session, which the terminal's signals do not reach.
func startDetached(command *exec.Cmd, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command.Path, command.Args = executable, append([]string{executable}, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	// Without Wait, an exited child would remain a zombie for as long as this process runs.
	go func() { _ = command.Wait() }()
	return nil
}
