package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"time"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

// CheckTopology refuses a request that contradicts the network in the home, or that is impossible
// if the home has none. It changes nothing.
func CheckTopology(homePath string, requested Topology) error {
	if !hasNetwork(homePath) {
		_, err := requested.Resolve()
		return err
	}
	network, err := Open(homePath)
	if err != nil {
		return err
	}
	existing, err := network.ReadTopology()
	if err != nil {
		return err
	}
	if difference := describeDifference(requested, existing); difference != "" {
		return fmt.Errorf("home=%s holds a network with %s: omit the flag to resume it, or select another home", homePath, difference)
	}
	return nil
}

func describeDifference(requested, existing Topology) string {
	existingCounts := existing.listCounts()
	for index, count := range requested.listCounts() {
		if count.value != 0 && count != existingCounts[index] {
			return fmt.Sprintf("%s=%d, not %d", count.flag, existingCounts[index].value, count.value)
		}
	}
	switch {
	case requested.Committee != governance.CommitteeSize{} && requested.Committee != existing.Committee:
		return fmt.Sprintf("--committee=%s, not %s", existing.Committee, requested.Committee)
	case requested.EpochDuration != 0 && requested.EpochDuration.Milliseconds() != existing.EpochDuration.Milliseconds():
		return fmt.Sprintf("--epoch=%s, not %s", existing.EpochDuration, requested.EpochDuration)
	case requested.Retention != 0 && requested.Retention.Milliseconds() != existing.Retention.Milliseconds():
		return fmt.Sprintf("--retention=%s, not %s", max(0, existing.Retention), max(0, requested.Retention))
	case requested.Engine != "" && requested.Engine != existing.Engine:
		return fmt.Sprintf("--engine=%s, not %s", existing.Engine, requested.Engine)
	case requested.Trace != nil && !reflect.DeepEqual(requested.Trace, existing.Trace):
		return "other runtimes or accounts than those of --trace"
	}
	return ""
}

// ReadTopology returns the topology with which the network was generated.
func (n *Network) ReadTopology() (Topology, error) {
	registry, err := protocol.NewGenesisRegistry(n.Genesis)
	if err != nil {
		return Topology{}, err
	}
	validatorCount := len(registry.ListValidators())
	topology := Topology{
		ValidatorCount:   validatorCount,
		ComputeNodeCount: len(registry.Nodes) - validatorCount,
		OperatorCount:    len(registry.Operators),
		RuntimeCount:     len(registry.Runtimes),
		RuntimesPerNode:  len(registry.Nodes[RoleCompute.formatNodeName(0)].GetRegistration().GetRuntimes()),
		EpochDuration:    time.Duration(n.Genesis.GetParameters().GetEpochDurationMs()) * time.Millisecond,
	}
	if descriptors := n.Genesis.Runtimes; len(descriptors) > 0 {
		topology.Retention = cmp.Or(protocol.GetRetention(descriptors[0]), NoRetention)
		topology.Engine = getEngine(descriptors[0])
		topology.Committee = governance.GetCommitteeSize(descriptors[0])
	}
	topology.Trace, err = n.readTraceHeader()
	return topology, err
}

// readTraceHeader returns nil if the network was generated without a trace.
func (n *Network) readTraceHeader() (*trace.Header, error) {
	header, err := trace.ReadHeader(filepath.Join(n.Path, traceHeaderFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return header, err
}
