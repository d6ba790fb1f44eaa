package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type runtimeRiskReport struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
	// Code and the sizes are those in force. PendingCode is the next code to take effect, while an upgrade waits.
	Code        string `json:"code"`
	PendingCode string `json:"pending_code,omitempty"`
	// Peers are those in force, and PendingPeers those that the members have added since.
	Peers        []string `json:"peers,omitempty"`
	PendingPeers []string `json:"pending_peers,omitempty"`
	// Succession says which runtime this one has replaced, and which has replaced it.
	Succession        []string   `json:"succession,omitempty"`
	Reads             readAccess `json:"reads"`
	PrimarySize       int        `json:"primary_size"`
	BackupSize        int        `json:"backup_size"`
	Hosts             []string   `json:"hosts"`
	EligibleOperators []string   `json:"eligible_operators"`
	ActiveSeats       int        `json:"active_seats"`
	HasMarginQuorum   bool       `json:"has_margin_quorum"`
	// SafePrimarySize is a third of the EligibleOperators, rounded up.
	SafePrimarySize int `json:"safe_primary_size"`
	// ReserveQuorum of the ActiveSeats and ActiveReserveSeats together also finalize a round.
	ActiveReserveSeats int           `json:"active_reserve_seats"`
	ReserveQuorum      int           `json:"reserve_quorum"`
	ToleratedColluding int           `json:"tolerated_colluding_operators"`
	ToleratedFailed    int           `json:"tolerated_failed_operators"`
	OddsPerEpoch       []ledger.Risk `json:"odds_per_epoch"`
	retentionReport

	hasQuorum bool
}

func newRuntimeShowCommand() *cobra.Command {
	command := AddJSONFlag(&cobra.Command{
		Use:     "show NAME",
		Short:   "Print a runtime's code, pool and retention, the faulty operators that it tolerates, and the odds beyond that",
		Example: "  maren runtime show claims",
		Args:    RequireArguments(1),
	})
	return runWithLedger(command, func(arguments []string, client *ledgerclient.Client) error {
		report, err := fetchRuntimeRiskReport(command.Context(), client, arguments[0])
		if err != nil {
			return err
		}
		return PrintReport(command, report, report.writeText)
	})
}

func fetchRuntimeRiskReport(ctx context.Context, client *ledgerclient.Client, name string) (*runtimeRiskReport, error) {
	rows, _, err := client.ReadRanges(ctx, protocol.TableRegistry.Range(), protocol.TableCommittees.Range())
	registry, registryErr := protocol.DecodeRegistry(rows)
	committees, committeesErr := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	if err := cmp.Or(err, registryErr, committeesErr); err != nil {
		return nil, err
	}
	registered, committee := registry.Runtimes[name], committees[name].GetCurrent()
	if registered == nil {
		return nil, fmt.Errorf("runtime=%q is not among %v", name, slices.Sorted(maps.Keys(registry.Runtimes)))
	}
	report, inForce := &runtimeRiskReport{
		Name: name, Epoch: committee.GetEpoch(), Hosts: registered.Hosts,
		EligibleOperators: registry.ListEligibleOperators(name, committees[name]),
		ActiveSeats:       protocol.FindActiveMembers(committees[name], committee).Len(),
		ReserveQuorum:     protocol.ComputeReserveQuorum(committee),
		HasMarginQuorum:   protocol.HasMarginQuorum(committee),
	}, registered
	report.Succession = describeSuccession(registered)
	sizes := governance.GetCommitteeSize(registered)
	if committee != nil {
		sealedRows, _, readErr := client.ReadRanges(ctx, ledger.GetSealRanges(committee.Epoch)...)
		probability, oddsErr := ledger.EstimateRisk(client.LightClient().Chain(), committee.Epoch, sealedRows, name)
		descriptor, descriptorErr := client.FetchDescriptor(ctx, committee.DescriptorHash)
		sealed, sealErr := ledger.FindSealedRuntime(committee.Epoch, sealedRows, name)
		if err := cmp.Or(readErr, oddsErr, descriptorErr, sealErr); err != nil {
			return nil, err
		}
		if sealed != nil {
			sizes = governance.CommitteeSize{Primary: int(sealed.PrimarySize), Backup: int(sealed.BackupSize)}
		}
		report.OddsPerEpoch, inForce = probability, descriptor
	}
	report.Code, report.PrimarySize, report.BackupSize = governance.DescribeCode(inForce), sizes.Primary, sizes.Backup
	report.Peers = inForce.Peers
	report.PendingPeers = slices.DeleteFunc(slices.Clone(registered.Peers), func(peer string) bool { return slices.Contains(inForce.Peers, peer) })
	report.SafePrimarySize = protocol.ComputeSafePrimarySize(len(report.EligibleOperators))
	active := protocol.FindActiveSeats(committees[name], committee)
	report.ActiveReserveSeats = active.Len() - report.ActiveSeats
	report.hasQuorum = protocol.CanCertifyRounds(committee, active)
	report.ToleratedColluding = report.PrimarySize - 1
	report.ToleratedFailed = max(protocol.CountSpareSeats(committee, active), 0)
	report.Reads = fetchReadAccess(ctx, registry, inForce)
	report.retentionReport = fetchRetentionReport(ctx, registry, registered)
	sealed, err := ledger.ReadSealedDescriptors(ctx, client, name)
	if err != nil {
		return nil, err
	}
	if changes := listCodeChanges(inForce, sealed.Current, sealed.Next, registered); len(changes) > 1 {
		report.PendingCode = governance.DescribeCode(changes[1])
	}
	return report, nil
}

func (r *runtimeRiskReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "runtime\t%s\ncode\t%s\n", r.Name, r.Code)
	if r.PendingCode != "" {
		fmt.Fprintf(output, "pending code\t%s\n", r.PendingCode)
	}
	if len(r.Peers) > 0 {
		fmt.Fprintf(output, "peers\t%s\n", strings.Join(r.Peers, " "))
	}
	if len(r.PendingPeers) > 0 {
		fmt.Fprintf(output, "pending peers\t%s\n", strings.Join(r.PendingPeers, " "))
	}
	for _, text := range r.Succession {
		fmt.Fprintf(output, "succession\t%s\n", text)
	}
	fmt.Fprintf(output, "reads\t%s\n", readAccessTexts[r.Reads])
	fmt.Fprintf(output, "committee\t%d+%d, with %d active seats in epoch %d\n", r.PrimarySize, r.BackupSize, r.ActiveSeats, r.Epoch)
	if r.HasMarginQuorum {
		fmt.Fprintf(output, "quorum\t%d votes, and one more for each skipped seat, up to %d\n", r.PrimarySize, r.ReserveQuorum)
	}
	if r.ActiveReserveSeats > 0 {
		fmt.Fprintf(output, "reserve seats\t%d active; any %d of all seats are also a quorum, even if they collude\n",
			r.ActiveReserveSeats, r.ReserveQuorum)
	}
	fmt.Fprintf(output, "pool\t%d of %d allowed operators: %s\n", len(r.EligibleOperators), len(r.Hosts), strings.Join(r.EligibleOperators, " "))
	r.writeRetention(output, time.Now())
	if !r.hasQuorum {
		fmt.Fprintln(output, "\nThe runtime has no quorum, and refuses transactions.")
		return
	}
	fmt.Fprintf(output, "tolerates\t%d colluding and %d failed operators\n", r.ToleratedColluding, r.ToleratedFailed)
	if r.PrimarySize < r.SafePrimarySize {
		fmt.Fprintf(output, "warning\tfewer than a third of the pool can finalize a wrong result; primary_size=%d prevents that\n", r.SafePrimarySize)
	}
	fmt.Fprint(output, "\nOdds per epoch, if the operators that win seats most often are faulty:\nOPERATORS\tSTALL IF FAILED\tWRONG RESULT IF COLLUDING\n")
	for _, risk := range r.OddsPerEpoch {
		if risk.OperatorCount > min(r.ToleratedFailed, r.ToleratedColluding) {
			fmt.Fprintf(output, "%d\t%s\t%s\n", risk.OperatorCount,
				formatProbability(risk.Stall, risk.OperatorCount > max(r.BackupSize, r.ToleratedFailed)), formatProbability(risk.WrongResult, risk.OperatorCount > r.ToleratedColluding))
		}
		if min(risk.Stall, risk.WrongResult) == 1 {
			break
		}
	}
}

// formatProbability tells an impossible event from one that no sample showed.
func formatProbability(probability float64, mayBePossible bool) string {
	if probability == 0 && mayBePossible {
		return fmt.Sprintf("<%g%%", 300.0/ledger.RiskSampleCount)
	}
	return fmt.Sprintf("%.3g%%", 100*probability)
}
