package devnet

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
)

func TestHostListAcceptsCommasAndLines(t *testing.T) {
	hosts, err := ParseHosts("\ufeffh0=east, h1\r\n\r\n::1=west,")
	require.NoError(t, err)
	require.Equal(t, []Host{{"h0", "east"}, {"h1", ""}, {"::1", "west"}}, hosts)

	for list, expected := range map[string]string{
		"h0,H0": "appears twice", "h0:22": "without a port", "../h0": "not a hostname", "client": "client home", "h0=": "region",
	} {
		_, err := ParseHosts(list)
		require.ErrorContains(t, err, expected)
	}
}

func TestGeneratedHomeIsSelfContained(t *testing.T) {
	outputDirectory, hosts := t.TempDir(), []Host{{"h0", "east"}, {"h1", "west"}}
	require.NoError(t, Generate(outputDirectory, Topology{}, hosts, DefaultBasePort))
	require.ErrorContains(t, Generate(outputDirectory, Topology{}, hosts, DefaultBasePort), "is not empty")

	homePath := filepath.Join(t.TempDir(), "home")
	require.NoError(t, os.Rename(filepath.Join(outputDirectory, "h1"), homePath))
	require.NoError(t, os.RemoveAll(outputDirectory))
	nodes, err := listNodes(homePath)
	require.NoError(t, err)
	require.Len(t, nodes, 5)
	for _, node := range nodes {
		directory, err := nodedir.Open(node.Path)
		require.NoError(t, err)
		require.NoError(t, directory.Close())
	}

	require.NoError(t, CheckTopology(homePath, Topology{ValidatorCount: 4, Committee: governance.CommitteeSize{Primary: 3, Backup: 2}}))
	require.ErrorContains(t, CheckTopology(homePath, Topology{ValidatorCount: 7}), "--validators=4, not 7")
}

func TestEachNodeCanHaveAHostOfItsOwn(t *testing.T) {
	topology := Topology{ValidatorCount: 5, ComputeNodeCount: 14, OperatorCount: 6}
	var hosts []Host
	for index := range 20 {
		hosts = append(hosts, Host{Address: fmt.Sprint("h", index), Region: fmt.Sprint("site-", index%3)})
	}
	outputDirectory := t.TempDir()
	require.ErrorContains(t, Generate(outputDirectory, topology, hosts, DefaultBasePort), "expected 1 to the number of nodes, 19")
	hosts = hosts[:19]
	hosts[7].Region = "other"
	require.ErrorContains(t, Generate(outputDirectory, topology, hosts, DefaultBasePort), "h1=site-1 and h7=other belong to operator-1")
	hosts[7].Region = hosts[1].Region
	require.NoError(t, Generate(outputDirectory, topology, hosts, DefaultBasePort))
	for index, host := range hosts {
		expectedName := RoleCompute.formatNodeName(index)
		if index >= topology.ComputeNodeCount {
			expectedName = RoleValidator.formatNodeName(index - topology.ComputeNodeCount)
		}
		nodes, err := listNodes(filepath.Join(outputDirectory, host.Address))
		require.NoError(t, err)
		require.Len(t, nodes, 1)
		require.Equal(t, expectedName, nodes[0].Name)
	}
}

func TestPortReservationsAreDisjoint(t *testing.T) {
	reserved := map[int]bool{}
	for range 8 {
		reservation, err := ReservePorts(4 * PortBlockSize)
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		for _, port := range reservation.Ports {
			require.False(t, reserved[port], "port=%d", port)
			reserved[port] = true
		}
	}
}
