package testcli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

type nodesAction func(ctx context.Context, nodes []devnet.Node) error

func newDevnetControlCommands() []*cobra.Command {
	return []*cobra.Command{
		cli.AddTimeoutFlag(newControlCommand("start", "Start stopped nodes and wait until they listen", devnet.StartNodes), devnet.DefaultStartTimeout),
		cli.AddTimeoutFlag(newControlCommand("restart", "Restart nodes one at a time, each once the previous one is ready", devnet.RestartNodes), devnet.DefaultStartTimeout),
		cli.AddTimeoutFlag(newControlCommand("ready", "Wait until nodes report that they are ready", devnet.WaitUntilReady), devnet.DefaultStartTimeout),
		newControlCommand("stop", "Shut nodes down gracefully with SIGTERM", applyConcurrently(devnet.Node.Stop)),
		newControlCommand("kill", "End nodes with SIGKILL", applyConcurrently(devnet.Node.Kill)),
		newControlCommand("pause", "Suspend nodes with SIGSTOP", applyConcurrently(devnet.Node.Pause)),
		newControlCommand("resume", "Continue paused nodes", applyConcurrently(devnet.Node.Resume)),
		newControlCommand("wipe", "Kill nodes and delete their data, but not their keys", applyConcurrently(devnet.Node.Wipe)),
	}
}

func applyConcurrently(action func(devnet.Node) error) nodesAction {
	return func(_ context.Context, nodes []devnet.Node) error { return devnet.ApplyToNodes(nodes, action) }
}

func newControlCommand(name, summary string, action nodesAction) *cobra.Command {
	command := &cobra.Command{
		Use:               name + " NODE...",
		Short:             summary,
		Example:           fmt.Sprintf("  maren devnet %[1]s validator-0 compute-2\n  maren devnet %[1]s --all", name),
		ValidArgsFunction: completeNodes,
	}
	all := command.Flags().Bool("all", false, "select every node in the home")
	command.RunE = func(command *cobra.Command, names []string) error {
		if *all == (len(names) > 0) {
			return fmt.Errorf("expected either node names or --all: %s", command.UseLine())
		}
		nodes, err := selectNodes(command, names)
		if err != nil {
			return err
		}
		return action(command.Context(), nodes)
	}
	return command
}

// selectNodes returns the named nodes of the home, or all of them if names is empty.
func selectNodes(command *cobra.Command, names []string) ([]devnet.Node, error) {
	network, err := openNetwork(command)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return network.ListNodes()
	}
	return network.SelectNodes(names)
}

func completeNodes(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	nodes, _ := selectNodes(command, nil)
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
