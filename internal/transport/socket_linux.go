package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// initialWindowBytes lets a connection's first large batch arrive in one round trip. TCP's default
	// window needs several to grow, and after a handover every link of the new proposer has that.
	initialWindowBytes = 2 << 20
	// maxUnsentBytes keeps a backlog in gRPC, which alternates between streams. In the kernel's buffer,
	// megabytes of it would be ahead of a heartbeat.
	maxUnsentBytes = 128 << 10
	// acknowledgementRoundTrips extend each acknowledgement timeout.
	acknowledgementRoundTrips = 10
)

// controlSocket ignores failures, since a connection works without its options. It returns nil unless
// endpoint, a connection or a listener, has a socket.
func controlSocket(endpoint any, control func(descriptor int) error) syscall.RawConn {
	owner, hasSocket := endpoint.(syscall.Conn)
	if !hasSocket {
		return nil
	}
	socket, err := owner.SyscallConn()
	if err != nil {
		return nil
	}
	_ = socket.Control(func(descriptor uintptr) { _ = control(int(descriptor)) })
	return socket
}

// growReceiveBuffer must precede the TCP handshake, which announces the first window. Linux enlarges the
// buffer to fit a low-water mark, and keeps that size. SO_RCVBUF would stop at net.core.rmem_max, which is
// 208 KiB on most systems, and would turn off further growth.
func growReceiveBuffer(descriptor int) error {
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, initialWindowBytes); err != nil {
		return err
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

// tuneListener affects the connections that listener accepts.
func tuneListener(listener net.Listener) { controlSocket(listener, growReceiveBuffer) }

// tuneDialer is the Control function of a net.Dialer.
func tuneDialer(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { _ = growReceiveBuffer(int(descriptor)) })
}

func setAcknowledgementTimeout(raw net.Conn, baseTimeout time.Duration) {
	controlSocket(raw, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return err
		}
		timeout := baseTimeout + acknowledgementRoundTrips*time.Duration(info.Rtt)*time.Microsecond
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// measureReceiveQueue returns the bytes that have arrived and have not been read, or 0 after a failure.
func measureReceiveQueue(raw net.Conn) int {
	var sizeBytes uint32
	controlSocket(raw, func(descriptor int) (err error) {
		sizeBytes, err = unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
		return err
	})
	return int(sizeBytes)
}

func tuneSocket(raw net.Conn) net.Conn {
	socket := controlSocket(raw, func(descriptor int) error {
		// A connection that arrived during tuneListener has inherited the high mark.
		if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1); err != nil {
			return err
		}
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	if socket == nil {
		return raw
	}
	return newDirectSocket(raw, socket)
}

// directSocket reads and writes without telling Go's scheduler, which is safe because the socket never
// blocks. An ordinary system call wakes the runtime's monitor thread in a process that was idle, and that
// thread then polls every 20 µs and hands the caller's processor to yet another thread.
type directSocket struct {
	net.Conn
	// TLS never reads, or writes, concurrently.
	reads, writes transfer
}

func newDirectSocket(raw net.Conn, socket syscall.RawConn) *directSocket {
	s := &directSocket{
		Conn:   raw,
		reads:  transfer{name: "read", trap: unix.SYS_READ, poll: socket.Read},
		writes: transfer{name: "write", trap: unix.SYS_WRITE, poll: socket.Write},
	}
	s.reads.attempt, s.writes.attempt = s.reads.makeSystemCall, s.writes.makeSystemCall
	return s
}

func (s *directSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := s.reads.transferBytes(buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s *directSocket) Write(buffer []byte) (writtenBytes int, _ error) {
	for writtenBytes < len(buffer) {
		count, err := s.writes.transferBytes(buffer[writtenBytes:])
		if err != nil {
			return writtenBytes, err
		}
		writtenBytes += count
	}
	return writtenBytes, nil
}

// transfer is one direction of a directSocket. It holds the state of the running call, which a closure would allocate.
type transfer struct {
	name    string
	trap    uintptr
	poll    func(attempt func(descriptor uintptr) (isDone bool)) error
	attempt func(descriptor uintptr) (isDone bool)

	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

func (t *transfer) makeSystemCall(descriptor uintptr) (isDone bool) {
	for {
		t.count, _, t.errno = unix.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		if t.errno != unix.EINTR {
			return t.errno != unix.EAGAIN
		}
	}
}

// transferBytes makes one system call on a nonempty buffer, once the socket is ready.
func (t *transfer) transferBytes(buffer []byte) (int, error) {
	t.buffer = buffer
	err := t.poll(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError(t.name, t.errno)
	}
	return int(t.count), nil
}
