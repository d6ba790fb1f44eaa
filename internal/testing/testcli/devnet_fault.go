package testcli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/fault"
)

func newDevnetFaultCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fault NODE KIND",
		Short: "Make a node Byzantine, in a binary built with -tags faults",
		Long: fmt.Sprintf("Make a node Byzantine, in a binary built with -tags faults. The kind lasts across restarts.\n\nValidators:    %v\nCompute nodes: %v",
			fault.ListKinds(true), fault.ListKinds(false)),
		Example:           "  maren devnet fault compute-2 wrong-root\n  maren devnet fault compute-2 none",
		Args:              cli.RequireArguments(2),
		ValidArgsFunction: completeNodes,
		RunE: func(command *cobra.Command, arguments []string) error {
			nodes, err := selectNodes(command, arguments[:1])
			if err != nil {
				return err
			}
			return nodes[0].SetFault(fault.Kind(arguments[1]))
		},
	}
}
