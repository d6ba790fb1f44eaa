package configfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// LockedError reports that another process holds a lock.
type LockedError struct {
	Path string
	PID  int
}

func (e *LockedError) Error() string {
	return fmt.Sprintf("%s is locked by the running process pid=%d", e.Path, e.PID)
}

// AcquireLock locks the file at path, creating it if necessary. If another process holds the lock,
// it returns a *LockedError without waiting.
//
// The lock replaces a PID file: the kernel reports the owner and releases the lock when the owner
// exits. It is a POSIX record lock, so it does not exclude the owner's other goroutines, and the owner
// must not call FindLockOwner on it, because closing any descriptor of the file releases it.
func AcquireLock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
	if err == nil {
		return file, nil
	}
	_ = file.Close()
	if pid, _ := FindLockOwner(path); pid != 0 {
		return nil, &LockedError{Path: path, PID: pid}
	}
	return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
}

// FindLockOwner returns the ID of the other process that holds the lock, or 0 if there is none.
func FindLockOwner(path string) (pid int, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	switch err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); {
	case err != nil:
		return 0, &fs.PathError{Op: "query lock", Path: path, Err: err}
	case lock.Type == syscall.F_UNLCK:
		return 0, nil
	case lock.Pid <= 0:
		// kill(2) would interpret such a value as a set of processes.
		return 0, fmt.Errorf("%s is locked by a process on another machine or in another PID namespace", path)
	}
	return int(lock.Pid), nil
}
