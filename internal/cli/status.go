package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func newStatusCommand() *cobra.Command {
	return AddJSONFlag(AddTimeoutFlag(&cobra.Command{
		Use:     "status",
		Short:   "Print the verified height, epoch, rounds and committees",
		Example: "  maren status\n  maren status --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			genesis, err := readGenesis(command, "")
			if err != nil {
				return err
			}
			networkClient, err := client.New(genesis, client.Options{})
			if err != nil {
				return err
			}
			defer networkClient.Close()
			WarnIfDevnetStopped(command)
			status, err := networkClient.GetStatus(command.Context())
			if err != nil {
				return err
			}
			return PrintReport(command, status, func(output io.Writer) { WriteStatus(output, status) })
		},
	}, requestTimeout))
}

// WriteStatus writes status as text with tab-separated columns.
func WriteStatus(output io.Writer, status *client.Status) {
	fmt.Fprintf(output, "Chain\t%s: %d validators, %d compute nodes\n", status.ChainID, len(status.Validators), len(status.ComputeNodes))
	fmt.Fprintf(output, "Height\t%d, %s\n", status.Height, formatBlockAge(time.Since(status.BlockTime)))
	fmt.Fprintf(output, "Epoch\t%d, beacon output %.16s; the next beacon is %s\n", status.Epoch, status.BeaconOutput, status.BeaconPhase)
	if len(status.Convicted) > 0 {
		fmt.Fprintf(output, "Convicted\t%s\n", strings.Join(status.Convicted, " "))
	}
	fmt.Fprintln(output, "\nRUNTIME\tROUND\tROOT\tPROPOSER\tPRIMARY\tBACKUP")
	for _, runtime := range status.Runtimes {
		fmt.Fprintf(output, "%s\t%d\t%.12s\t%s\t%s\t%s\n",
			runtime.Name, runtime.Round, runtime.Root, runtime.Proposer, strings.Join(runtime.Primary, ","), strings.Join(runtime.Backup, ","))
	}
}

func formatBlockAge(age time.Duration) string {
	switch age = age.Round(100 * time.Millisecond); {
	case age < -time.Second:
		return fmt.Sprintf("%s ahead of the local clock (clock skew)", -age)
	case age > protocol.DefaultMaxStaleness:
		return fmt.Sprintf("%s ago: the validator is stale, the chain has halted, or the local clock is ahead (clock skew)", age)
	}
	return fmt.Sprintf("%s ago", max(0, age))
}
