// Package postgres runs a temporary PostgreSQL server from Debian's package, or from the programs on PATH.
package postgres

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Password is that of the server's only user.
const Password = "mirror-test-password"

// Server listens on loopback until its test ends.
type Server struct {
	// Address is the URI of an empty database, with Password.
	Address string

	t                           testing.TB
	programDirectory, directory string
	port                        int
	credential                  *syscall.Credential
}

// Start creates a cluster with the given encoding, and starts its server.
func Start(t testing.TB, encoding string) *Server {
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if path, err := exec.LookPath("initdb"); err == nil {
		paths = append(paths, path)
	}
	require.NotEmpty(t, paths, "initdb is missing; install the package postgresql")
	directory, err := os.MkdirTemp("", "postgres") //nolint:usetesting // Only its owner can enter the parent of t.TempDir().
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	s := &Server{t: t, programDirectory: filepath.Dir(paths[len(paths)-1]), directory: directory}
	if os.Getuid() == 0 {
		// The server refuses to run as root.
		owner, err := user.Lookup("postgres")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(owner.Uid)
		groupID, _ := strconv.Atoi(owner.Gid)
		require.NoError(t, os.Chown(directory, userID, groupID))
		s.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "password"), []byte(Password), 0o644))
	s.runProgram("initdb", "--username=maren", "--pwfile=password", "--auth=scram-sha-256", "--no-sync", "--no-locale", "--encoding="+encoding)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s.port = listener.Addr().(*net.TCPAddr).Port
	require.NoError(t, listener.Close())
	s.Address = fmt.Sprintf("postgres://maren:%s@127.0.0.1:%d/postgres", Password, s.port)
	s.Resume()
	t.Cleanup(func() {
		if _, err := os.Stat(filepath.Join(directory, "data", "postmaster.pid")); err == nil {
			s.Crash()
		}
	})
	return s
}

// Resume starts the server, and waits until it accepts connections.
func (s *Server) Resume() {
	s.runProgram("pg_ctl", "start", "--wait", "--log=server.log", fmt.Sprintf("--options=-h 127.0.0.1 -p %d -c unix_socket_directories=", s.port))
}

// Crash ends the server without a checkpoint.
func (s *Server) Crash() { s.runProgram("pg_ctl", "stop", "--wait", "--mode=immediate") }

func (s *Server) runProgram(program string, arguments ...string) {
	command := exec.Command(filepath.Join(s.programDirectory, program), arguments...)
	command.Dir, command.Env = s.directory, append(os.Environ(), "PGDATA="+filepath.Join(s.directory, "data"))
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.credential}
	output, err := command.CombinedOutput()
	serverLog, _ := os.ReadFile(filepath.Join(s.directory, "server.log"))
	require.NoError(s.t, err, "%s: %s%s", program, output, serverLog)
}
