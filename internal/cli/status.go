package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func newStatusCommand() *cobra.Command {
	return AddJSONFlag(AddTimeoutFlag(&cobra.Command{
		Use:     "status",
		Short:   "Print the verified height, epoch, rounds, committees, versions and recoveries",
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
			versions, err := networkClient.GetVersions(command.Context())
			if err != nil {
				return err
			}
			recoveries, err := networkClient.GetRecoveries(command.Context())
			if err != nil {
				return err
			}
			report := struct {
				*client.Status
				Versions   *client.Versions   `json:"versions"`
				Recoveries *client.Recoveries `json:"recoveries"`
			}{status, versions, recoveries}
			return PrintReport(command, report, func(output io.Writer) {
				WriteStatus(output, status)
				writeVersions(output, versions)
				writeRecoveries(output, recoveries)
			})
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
	for _, runtime := range status.Runtimes {
		if runtime.Successor != "" {
			fmt.Fprintf(output, "Replaced\t%s by %s\n", runtime.Name, runtime.Successor)
		}
	}
	fmt.Fprintln(output, "\nRUNTIME\tROUND\tROOT\tPROPOSER\tPRIMARY\tBACKUP")
	for _, runtime := range status.Runtimes {
		fmt.Fprintf(output, "%s\t%d\t%.12s\t%s\t%s\t%s\n",
			runtime.Name, runtime.Round, runtime.Root, runtime.Proposer, strings.Join(runtime.Primary, ","), strings.Join(runtime.Backup, ","))
	}
}

func writeVersions(output io.Writer, versions *client.Versions) {
	fmt.Fprintf(output, "\nProtocol\t%d\n", versions.Protocol)
	if versions.ApprovedProtocol != 0 {
		fmt.Fprintf(output, "Approved\tprotocol %d, which waits for five sixths of the validators and an epoch's end\n", versions.ApprovedProtocol)
	}
	runtimesByEngine := map[uint32][]string{}
	for _, runtime := range slices.Sorted(maps.Keys(versions.Engines)) {
		runtimesByEngine[versions.Engines[runtime]] = append(runtimesByEngine[versions.Engines[runtime]], runtime)
	}
	for _, engine := range slices.Sorted(maps.Keys(runtimesByEngine)) {
		fmt.Fprintf(output, "Engine %d\t%s\n", engine, strings.Join(runtimesByEngine[engine], " "))
	}
	if len(versions.OutdatedNodes) > 0 {
		fmt.Fprintf(output, "Behind\tno statement of protocol %d from %s\n", versions.LatestProtocol, strings.Join(versions.OutdatedNodes, " "))
	}
}

func writeRecoveries(output io.Writer, recoveries *client.Recoveries) {
	for _, recovery := range recoveries.Completed {
		fmt.Fprintf(output, "Recovered\tafter height %d of %s, recovery_hash=%s\n", recovery.BaseHeight, recovery.BaseTime.Format(time.RFC3339), recovery.Hash)
	}
	if len(recoveries.SuspendedValidators) > 0 {
		fmt.Fprintf(output, "Suspended\t%s\n", strings.Join(recoveries.SuspendedValidators, " "))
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
