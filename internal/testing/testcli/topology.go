package testcli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

// addTopologyFlags returns the topology that the flags fill in. An omitted flag leaves a zero field.
func addTopologyFlags(command *cobra.Command) *devnet.Topology {
	topology, flags := &devnet.Topology{}, command.Flags()
	addCount := func(count *int, name, usage string, defaultValue any) {
		flags.Func(name, fmt.Sprintf("%s (default %v)", usage, defaultValue), func(text string) (err error) {
			if *count, err = strconv.Atoi(text); err != nil || *count < 1 {
				return errors.New("expected a positive integer")
			}
			return nil
		})
	}
	addCount(&topology.ValidatorCount, "validators", "`count` of validators", devnet.DefaultValidatorCount)
	addCount(&topology.ComputeNodeCount, "compute-nodes", "`count` of compute nodes", fmt.Sprint(devnet.DefaultComputeNodeCount, ", at least one for each seat"))
	addCount(&topology.OperatorCount, "operators", "`count` of operators", "one for each compute node, up to 40")
	addCount(&topology.RuntimeCount, "runtimes", "`count` of runtimes, which run the four applications in turn", devnet.DefaultRuntimeCount)
	addCount(&topology.RuntimesPerNode, "runtimes-per-node", "`count` of runtimes on a compute node", "enough for 25 hosts of each runtime")
	flags.Func("committee", fmt.Sprintf("seats as `primary+backup` (default %s, with at least a third of the hosts as primaries)", devnet.DefaultCommitteeSize), topology.Committee.Set)
	flags.Func("engine", "run the applications as `builtin|wasm`; wasm needs Go installed (default builtin)", topology.Engine.Set)
	flags.Func("retention", "the `duration` for which hosts keep history; 0 leaves it to each node (default 168h)", func(text string) error {
		retention, err := time.ParseDuration(text)
		if err == nil && retention != 0 {
			err = protocol.CheckBounds("retention", retention, protocol.MinRetention, protocol.MaxRetention)
		}
		topology.Retention = cmp.Or(retention, devnet.NoRetention)
		return err
	})
	flags.DurationVar(&topology.EpochDuration, "epoch", 0, fmt.Sprintf("duration of an epoch (default %s)", devnet.DefaultEpochDuration))
	flags.Func("trace", "take runtimes, accounts and roles from the header of this `file`", func(path string) (err error) {
		topology.Trace, err = trace.ReadHeader(path)
		return err
	})
	return topology
}
