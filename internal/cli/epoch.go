package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type epochReport struct {
	Epoch        uint64           `json:"epoch"`
	BeaconOutput string           `json:"beacon_output"`
	SealHeight   uint64           `json:"seal_height"`
	Dealers      []string         `json:"dealers"`
	Revealers    []string         `json:"revealers"`
	Runtimes     []electionReport `json:"runtimes"`
}

type electionReport struct {
	Name    string   `json:"name"`
	Primary []string `json:"primary"`
	Backup  []string `json:"backup"`
}

func newEpochCommand() *cobra.Command {
	command := AddJSONFlag(&cobra.Command{
		Use:     "verify [EPOCH]",
		Short:   "Check every proof of an epoch's beacon, and derive its output and committees again",
		Example: "  maren epoch verify\n  maren epoch verify 1 --json",
		Args:    cobra.MaximumNArgs(1),
	})
	return NewGroupCommand("epoch", "Audit the beacon and the elections", runWithLedger(command, func(arguments []string, client *ledgerclient.Client) error {
		currentEpoch, err := fetchEpoch(command.Context(), client)
		if err != nil {
			return err
		}
		requested := append(arguments, fmt.Sprint(currentEpoch))[0]
		epoch, err := strconv.ParseUint(requested, 10, 64)
		if err != nil || epoch < 1 || epoch > currentEpoch {
			return fmt.Errorf("epoch=%q, expected a number from 1 to current_epoch=%d", requested, currentEpoch)
		}
		rows, _, err := client.ReadRange(command.Context(), ledger.GetTranscriptRange(epoch))
		if err != nil {
			return err
		}
		verified, err := ledger.VerifyEpoch(client.LightClient().Chain(), epoch, rows)
		if err != nil {
			return err
		}
		report := buildEpochReport(verified)
		return PrintReport(command, report, report.writeText)
	}))
}

func fetchEpoch(ctx context.Context, client *ledgerclient.Client) (uint64, error) {
	summary := &pb.LedgerSummary{}
	_, err := client.ReadRow(ctx, protocol.TableSummary.Key(""), summary)
	return summary.Epoch, err
}

func buildEpochReport(verified *ledger.EpochReport) epochReport {
	report := epochReport{
		Epoch: verified.Epoch, BeaconOutput: verified.Output.String(), SealHeight: verified.SealHeight,
		Dealers: verified.Dealers, Revealers: verified.Revealers, Runtimes: []electionReport{},
	}
	for _, elected := range verified.Committees {
		nodes := []string{}
		for _, member := range elected.Committee.Members {
			nodes = append(nodes, member.Node)
		}
		primarySize := min(len(nodes), int(elected.Committee.Quorum))
		report.Runtimes = append(report.Runtimes, electionReport{Name: elected.Runtime, Primary: nodes[:primarySize], Backup: nodes[primarySize:]})
	}
	return report
}

func (r epochReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "Epoch %d is valid: %d dealings, a seal at height %d, and %d reveals.\nbeacon_output=%s\n\nRUNTIME\tPRIMARY\tBACKUP\n",
		r.Epoch, len(r.Dealers), r.SealHeight, len(r.Revealers), r.BeaconOutput)
	for _, runtime := range r.Runtimes {
		fmt.Fprintf(output, "%s\t%s\t%s\n", runtime.Name, strings.Join(runtime.Primary, " "), strings.Join(runtime.Backup, " "))
	}
}
