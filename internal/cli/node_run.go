package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/node"
)

func newNodeRunCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "run DIRECTORY",
		Short:   "Run a validator or a compute node until SIGINT or SIGTERM",
		Example: "  maren node run /var/lib/maren/compute-0",
		Args:    RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			// A write to a closed standard error then fails, instead of ending the process.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			return node.Run(command.Context(), arguments[0], queueErrorOutput(command))
		},
	}
}
