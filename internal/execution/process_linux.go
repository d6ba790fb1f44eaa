package execution

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// findExecutable returns the running binary, even after an upgrade has replaced its file.
func findExecutable() (string, error) { return "/proc/self/exe", nil }

// startCommand gives the process a timer slack, which threads inherit only at their creation. Otherwise
// Go's monitor thread wakes every 70 µs during a batch, and takes a tenth of the guest's CPU time.
func startCommand(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure costs only CPU time. The value 0 restores the thread's default.
	setTimerSlack := func(slack time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) }
	setTimerSlack(time.Millisecond)
	defer setTimerSlack(0)
	return command.Start()
}

// allowedSystemCalls are what the pipes and Go's runtime need, also with cgo's threads.
var allowedSystemCalls = []uint32{
	unix.SYS_READ, unix.SYS_WRITE, unix.SYS_FUTEX, unix.SYS_CLOSE, unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
	unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE, unix.SYS_BRK,
	unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ, unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY,
	unix.SYS_RT_SIGRETURN, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGACTION, unix.SYS_SIGALTSTACK, unix.SYS_RESTART_SYSCALL,
	unix.SYS_TGKILL, unix.SYS_GETPID, unix.SYS_GETTID,
	unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_CLOCK_GETTIME,
	unix.SYS_EPOLL_CREATE1, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT, unix.SYS_EVENTFD2,
}

// confineProcess makes every other system call fail, so that even code which escapes wazero's
// sandbox can open no file or socket and start no program.
func confineProcess() error {
	const (
		load, jumpIfEqual, exit          = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		numberOffset, architectureOffset = 0, 4 // In struct seccomp_data.
	)
	architecture, found := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !found {
		return fmt.Errorf("WebAssembly runtimes need amd64 or arm64, got GOARCH=%s", runtime.GOARCH)
	}
	count := uint8(len(allowedSystemCalls))
	filter := []unix.SockFilter{{Code: load, K: architectureOffset}, {Code: jumpIfEqual, K: architecture, Jf: count + 1}, {Code: load, K: numberOffset}}
	for index, number := range allowedSystemCalls {
		filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: number, Jt: count - uint8(index)})
	}
	filter = append(filter, unix.SockFilter{Code: exit, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}, unix.SockFilter{Code: exit, K: unix.SECCOMP_RET_ALLOW})

	runtime.LockOSThread() // The first call prepares only its own thread for the second.
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); result != 0 {
		return fmt.Errorf("install seccomp filter: result=%d: %w", int(result), errno)
	}
	return nil
}
