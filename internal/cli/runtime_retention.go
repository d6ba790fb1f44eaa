package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/governance"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type retentionReport struct {
	// RetentionMs is 0 until a vote sets it.
	RetentionMs  int64    `json:"retention_ms"`
	ArchiveHosts []string `json:"archive_hosts"`
	// AllowsLongerRetention means that a host's own settings may keep more.
	AllowsLongerRetention bool                     `json:"allows_longer_retention"`
	HeldHistory           []governance.HostHistory `json:"held_history"`
}

func fetchRetentionReport(ctx context.Context, registry *protocol.Registry, descriptor *pb.RuntimeDescriptor) retentionReport {
	return retentionReport{
		RetentionMs: descriptor.RetentionMs, ArchiveHosts: append([]string{}, descriptor.ArchiveHosts...),
		AllowsLongerRetention: descriptor.AllowsLongerRetention, HeldHistory: governance.SurveyHistory(ctx, registry, descriptor.Name),
	}
}

func (r retentionReport) writeRetention(output io.Writer, now time.Time) {
	switch {
	case r.RetentionMs == 0:
		fmt.Fprintln(output, "retention\tnot agreed: each node's settings decide, and deleted data has no deadline")
	case r.AllowsLongerRetention:
		fmt.Fprintf(output, "retention\t%s by default, after which hosts erase unless their own settings keep more\n", time.Duration(r.RetentionMs)*time.Millisecond)
	default:
		fmt.Fprintf(output, "retention\t%s, after which hosts erase\n", time.Duration(r.RetentionMs)*time.Millisecond)
	}
	archiveHosts := slices.Clone(r.ArchiveHosts)
	for _, history := range r.HeldHistory {
		if history.IsArchive && !slices.Contains(archiveHosts, history.Operator) {
			archiveHosts = append(archiveHosts, history.Operator)
		}
	}
	if len(archiveHosts) > 0 {
		fmt.Fprintf(output, "archive hosts\t%s\n", strings.Join(archiveHosts, " "))
	}
	held := slices.DeleteFunc(slices.Clone(r.HeldHistory), func(history governance.HostHistory) bool { return history.FirstRound == 0 })
	if len(held) == 0 {
		fmt.Fprintln(output, "history held\tunknown, because no host reported a round")
		return
	}
	slices.SortStableFunc(held, func(left, right governance.HostHistory) int { return right.OldestTime.Compare(left.OldestTime) })
	describe := func(history governance.HostHistory) string {
		text := fmt.Sprintf("%s (%s, from round %d", now.Sub(history.OldestTime).Round(time.Second), history.Node, history.FirstRound)
		if history.IsIncomplete {
			text += ", with gaps"
		}
		return text + ")"
	}
	fmt.Fprintf(output, "history held\tleast %s, median %s, most %s, as %d of %d hosts report\n",
		describe(held[0]), describe(held[(len(held)-1)/2]), describe(held[len(held)-1]), len(held), len(r.HeldHistory))
}

// recordHistoryCuts adds what a proposal erases to its description, which every voter sees and signs.
func recordHistoryCuts(command *cobra.Command, genesis *pb.Genesis, proposal *pb.GovernanceProposal) error {
	var state *governance.State
	for _, action := range proposal.Actions {
		proposed := action.GetUpgradeRuntime()
		if proposed.GetRetentionMs() == 0 {
			continue
		}
		// The draft's own state already has the proposed descriptors.
		if state == nil {
			var err error
			if state, err = fetchSettings(command, genesis, true); err != nil {
				return err
			}
		}
		current := state.Registry.Runtimes[proposed.Name]
		if !governance.CutsHistory(current, proposed) {
			continue
		}
		text := governance.DescribeHistoryCut(current, proposed, governance.SurveyHistory(command.Context(), state.Registry, proposed.Name))
		if !strings.Contains(proposal.Description, text) {
			proposal.Description = strings.TrimSpace(proposal.Description + " " + text)
		}
		if err := protocol.CheckSize("description", len(proposal.Description), protocol.MaxDescriptionBytes); err != nil {
			return fmt.Errorf("the proposal must list the history that it erases; propose fewer runtimes at once, or shorten --description: %w", err)
		}
	}
	return nil
}
