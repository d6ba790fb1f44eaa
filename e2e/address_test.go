package e2e

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidatorIsUnreadyAfterItRegistersAPortWithoutAListener(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"address", "consensus-address"} {
		t.Run(flag, func(t *testing.T) { testPortWithoutListener(t, "--"+flag) })
	}
}

func testPortWithoutListener(t *testing.T, flag string) {
	t.Parallel()
	const node = "south-validator"
	m := createCooperative(t, 2*time.Second).members[1]
	m.waitUntil("the validator is ready", func() bool { return m.isValidatorReady(node) })
	unused, err := net.Listen("tcp", "127.0.0.3:0")
	require.NoError(t, err)
	require.NoError(t, unused.Close())
	m.updateNode(node, flag, unused.Addr().String())
	m.waitForLogLine(node, "peers cannot dial the registered address")
	require.False(t, m.isValidatorReady(node))
}
