package compute

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuspendedHostLogsNoConviction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3)
	host := c.hosts[0]
	host.storeLog(storedLog{rounds: listRange(1, 3)})
	host.start()
	host.waitUntilReady()

	host.setSuspended(true)
	c.waitUntil("the host stops serving", func() bool {
		return host.hasLogged("no longer a host") || host.hasLogged("convicted")
	})
	require.NoError(t, host.stop())
	require.NotContains(t, host.getLog(), "convicted")
}
