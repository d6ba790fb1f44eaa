package comet

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// listenAddressVariable makes the test binary run a validator with few descriptors.
	listenAddressVariable = "MAREN_TEST_CONSENSUS_ADDRESS"
	lowDescriptorLimit    = 128
)

func TestConnectionsCannotExhaustTheDescriptorsOfAValidator(t *testing.T) {
	if address := os.Getenv(listenAddressVariable); address != "" {
		runWithFewDescriptors(t, address)
		return
	}
	reserved := must(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, reserved.Close())
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), listenAddressVariable+"="+reserved.Addr().String())
	var errorOutput strings.Builder
	child.Stderr = &errorOutput
	input, output := must(child.StdinPipe()), bufio.NewReader(must(child.StdoutPipe()))
	require.NoError(t, child.Start())
	require.Equal(t, "listening\n", must(output.ReadString('\n')))

	var last net.Conn
	for range lowDescriptorLimit {
		if connection, err := net.Dial("tcp", reserved.Addr().String()); err == nil {
			t.Cleanup(func() { require.NoError(t, connection.Close()) })
			last = connection
		}
	}
	// The read returns once the validator has accepted the connection, or has exited.
	_, _ = last.Read(make([]byte, 1))
	require.NoError(t, input.Close())
	must(io.ReadAll(output))
	require.NoError(t, child.Wait(), "%.300s", errorOutput.String())
}

func runWithFewDescriptors(t *testing.T, address string) {
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: lowDescriptorLimit, Max: lowDescriptorLimit}))
	c := newCluster(t, 1, 0)
	p := c.openProcess(c.nodes[0])
	links := must(p.engine.Listen(LinkOptions{NodeKey: p.keys.Node, ListenAddress: address, IsStalled: func() bool { return false }}))
	p.running.Go(func() { require.NoError(t, p.engine.Run(p.ctx, links)) })
	fmt.Println("listening")
	must(io.ReadAll(os.Stdin))
	p.close()
}
