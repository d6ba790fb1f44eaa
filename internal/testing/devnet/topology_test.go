package devnet

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/protocol"
)

var referenceTopology = Topology{ValidatorCount: 100, ComputeNodeCount: 500, RuntimeCount: 40, Committee: governance.CommitteeSize{Primary: 7, Backup: 5}}

func TestReferenceDeploymentIsBalanced(t *testing.T) {
	topology, err := referenceTopology.Resolve()
	require.NoError(t, err)
	require.Equal(t, 40, topology.OperatorCount)
	require.Equal(t, 2, topology.RuntimesPerNode)
	require.Equal(t, 25, slices.Min(topology.countHostOperators()))

	nodeCounts, zipfLoads, totalLoad := map[int]int{}, map[int]float64{}, 0.0
	for _, node := range topology.assignNodes() {
		nodeCounts[node.operatorIndex]++
		for _, runtimeIndex := range node.runtimeIndexes {
			zipfLoads[node.operatorIndex] += 1 / float64(runtimeIndex+1)
			totalLoad += 1 / float64(runtimeIndex+1)
		}
	}
	require.Equal(t, slices.Repeat([]int{15}, 40), slices.Collect(maps.Values(nodeCounts)))
	require.Less(t, slices.Max(slices.Collect(maps.Values(zipfLoads)))/(totalLoad/40), 1.25)
}

func TestDefaultCommitteeHasAThirdOfTheHostsAsPrimaries(t *testing.T) {
	for expected, requested := range map[string]Topology{
		"3+2": {}, "4+3": {ComputeNodeCount: 10}, "9+6": {ValidatorCount: 100, ComputeNodeCount: 500, RuntimeCount: 40}, "7+5": referenceTopology,
	} {
		topology, err := requested.Resolve()
		require.NoError(t, err)
		require.Equal(t, expected, topology.Committee.String())
	}
}

func TestEveryResolvedTopologyGivesAValidGenesis(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology, err := Topology{
			ValidatorCount:   rapid.IntRange(4, 20).Draw(t, "validators"),
			ComputeNodeCount: rapid.IntRange(5, 60).Draw(t, "compute nodes"),
			RuntimeCount:     rapid.IntRange(1, 12).Draw(t, "runtimes"),
		}.Resolve()
		require.NoError(t, err)
		hosts := slices.Repeat([][]Host{{{Address: loopbackHost, Region: "east"}}}, topology.OperatorCount)
		_, err = newDeployment(topology, placement{operatorHosts: hosts, ports: listConsecutivePorts(DefaultBasePort, topology.countPorts())})
		require.NoError(t, err)
	})
}

func TestDefaultPrimariesAreAThirdOfTheAllowedHosts(t *testing.T) {
	for expected, requested := range map[string]Topology{
		"9+6 of 25": {ComputeNodeCount: 100, RuntimeCount: 4},
		"3+2 of 8":  {ComputeNodeCount: 10, OperatorCount: 8, RuntimeCount: 2, RuntimesPerNode: 1},
		"7+5 of 40": {ComputeNodeCount: 100, RuntimeCount: 4, Committee: governance.CommitteeSize{Primary: 7, Backup: 5}},
	} {
		topology, err := requested.Resolve()
		require.NoError(t, err)
		hosts := slices.Repeat([][]Host{{{Address: loopbackHost, Region: "east"}}}, topology.OperatorCount)
		generated, err := newDeployment(topology, placement{operatorHosts: hosts, ports: listConsecutivePorts(DefaultBasePort, topology.countPorts())})
		require.NoError(t, err)
		registry, err := protocol.NewBootstrapRegistry(generated.genesis)
		require.NoError(t, err)
		for index, descriptor := range generated.genesis.Runtimes {
			require.Equal(t, expected, fmt.Sprint(governance.GetCommitteeSize(descriptor), " of ", len(descriptor.Hosts)))
			require.Len(t, registry.ListEligibleOperators(descriptor.Name, nil), topology.countHostOperators()[index])
		}
	}
}

func TestImpossibleTopologyNamesTheFlag(t *testing.T) {
	for expected, topology := range map[string]Topology{
		"--validators=3 is below 4":                           {ValidatorCount: 3},
		"--compute-nodes=5000 is outside":                     {ComputeNodeCount: 5000},
		"--committee=7+5 has 12 seats, but --compute-nodes=6": {Committee: governance.CommitteeSize{Primary: 7, Backup: 5}, ComputeNodeCount: 6},
		"--operators=3 gives one operator a third":            {OperatorCount: 3},
		"--runtimes-per-node=1 only 1 operators":              {RuntimesPerNode: 1},
		"--epoch=1ms is below":                                {EpochDuration: time.Millisecond},
	} {
		_, err := topology.Resolve()
		require.ErrorContains(t, err, expected)
	}
}
