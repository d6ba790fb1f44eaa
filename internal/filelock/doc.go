// Package filelock provides an exclusive lock whose owning process other processes can identify.
//
// It replaces PID files: the kernel reports the owner and releases the lock when the owner exits,
// so the answer is never stale. The lock is a POSIX record lock and belongs to the process. It
// does not exclude the owner's other goroutines, and the owner must not call FindOwner on it,
// because closing any descriptor of the file releases it.
package filelock
