package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func newGovernanceCommand() *cobra.Command {
	return NewGroupCommand("governance", "Change the network by a vote of more than two thirds of its members",
		newGovernanceProposeCommand(), newGovernanceVoteCommand(), newGovernanceListCommand(), newGovernanceExportCommand())
}

type proposalReport struct {
	ID string `json:"id"`
	// State is open, superseded, expired or enacted.
	State             string   `json:"state"`
	EnactedHeight     uint64   `json:"enacted_height,omitempty"`
	Approvals         []string `json:"approvals"`
	RequiredApprovals int      `json:"required_approvals,omitempty"`
	Text              []string `json:"text"`
}

func buildProposalReport(chain *protocol.Chain, state *governance.State, id string) proposalReport {
	status, members := state.Proposals[id], state.Registry.Operators
	report := proposalReport{ID: id, State: "enacted", EnactedHeight: status.EnactedHeight, Approvals: []string{}, Text: governance.DescribeProposal(chain, status.Proposal)}
	approvals := status.Approvals
	if status.EnactedHeight == 0 {
		report.State, report.RequiredApprovals, approvals = "open", ledger.ComputeRequiredApprovals(len(members)), ledger.ListValidApprovals(status, members)
		if state.CheckNotSuperseded(status) != nil {
			report.State = "superseded"
		}
		if ledger.CheckProposalTiming(status.Proposal, state.Block.Header.Height, verify.GetBlockTime(state.Block).UnixMilli()) != nil {
			report.State = "expired"
		}
	}
	for _, approval := range approvals {
		report.Approvals = append(report.Approvals, approval.Operator)
	}
	return report
}

func (r proposalReport) writeText(output io.Writer) {
	fmt.Fprintln(output, strings.Join(r.Text, "\n"))
	if r.EnactedHeight > 0 {
		fmt.Fprintf(output, "enacted at height=%d, approved by %s\n", r.EnactedHeight, strings.Join(r.Approvals, ", "))
	} else {
		fmt.Fprintf(output, "%s with %d of %d approvals: %s\n", r.State, len(r.Approvals), r.RequiredApprovals, strings.Join(r.Approvals, ", "))
	}
	if r.State == "open" && len(r.Approvals) >= r.RequiredApprovals {
		fmt.Fprintln(output, "The next vote enacts it. From protocol 3 on, that can be the repeated vote of an approver.")
	}
}

func publishBallot(command *cobra.Command, client *ledgerclient.Client, proposal *pb.GovernanceProposal, operator string, ballot *pb.Signed) error {
	affected, err := governance.FetchAffectedRegistrations(command.Context(), client, proposal)
	if err != nil {
		return err
	}
	state, err := governance.Vote(command.Context(), client, proposal, map[string]*pb.Signed{operator: ballot})
	if err != nil {
		return err
	}
	for _, node := range affected {
		if isPublished, err := governance.IsPublished(command.Context(), client, node); err != nil {
			command.PrintErrf("maren: the pending registration of validator=%q may be canceled: %v\n", node.Name, err)
		} else if !isPublished {
			command.PrintErrf("maren: canceled the pending registration of validator=%q with node_key=%x and address=%q. "+
				"If the member requested it, sign its request.json with the new operator key, and publish it again\n", node.Name, node.NodeKey, node.Address)
		}
	}
	chain := client.LightClient().Chain()
	report := buildProposalReport(chain, state, ledger.ComputeProposalID(chain, proposal))
	return PrintReport(command, report, report.writeText)
}

// fetchProposal takes a whole ID, since another member could open a proposal that shares a prefix.
func fetchProposal(ctx context.Context, client *ledgerclient.Client, id string) (*pb.GovernanceProposal, error) {
	status := &pb.ProposalStatus{}
	found, err := client.ReadRow(ctx, protocol.TableProposals.Key(fmt.Sprintf("%.80s", strings.ToLower(id))), status)
	if err == nil && !found {
		return nil, fmt.Errorf("no proposal has id=%q; see \"maren governance list\"", id)
	}
	return status.Proposal, err
}

func newGovernanceVoteCommand() *cobra.Command {
	command := AddJSONFlag(&cobra.Command{
		Use:     "vote PROPOSAL_FILE|ID",
		Short:   "Approve a proposal: \"member sign\" and \"member publish\" in one step",
		Example: "  maren governance vote proposal.json",
		Args:    RequireArguments(1),
	})
	return runWithLedger(command, func(arguments []string, client *ledgerclient.Client) error {
		member, err := openMember(command)
		if err != nil {
			return err
		}
		document, err := governance.ReadDocument(arguments[0], member.ChainID, "proposal")
		proposal := document.GetProposal()
		if os.IsNotExist(err) && len(arguments[0]) == 2*protocol.HashSize {
			proposal, err = fetchProposal(command.Context(), client, arguments[0])
		}
		if err != nil {
			return err
		}
		return publishBallot(command, client, proposal, member.Name, member.SignBallot(proposal))
	})
}

func newGovernanceListCommand() *cobra.Command {
	command := AddJSONFlag(&cobra.Command{
		Use:     "list",
		Short:   "Print the open proposals with their actions and approvals",
		Example: "  maren governance list --all --json",
		Args:    cobra.NoArgs,
	})
	includeAll := command.Flags().Bool("all", false, "include enacted, superseded and expired proposals")
	return runWithLedger(command, func(_ []string, client *ledgerclient.Client) error {
		state, err := governance.FetchState(command.Context(), client, "")
		if err != nil {
			return err
		}
		reports := []proposalReport{}
		for id := range state.Proposals {
			if report := buildProposalReport(client.LightClient().Chain(), state, id); *includeAll || report.State == "open" {
				reports = append(reports, report)
			}
		}
		slices.SortFunc(reports, func(left, right proposalReport) int {
			return cmp.Or(cmp.Compare(left.EnactedHeight, right.EnactedHeight), cmp.Compare(left.ID, right.ID))
		})
		return PrintReport(command, reports, func(output io.Writer) {
			for _, report := range reports {
				report.writeText(output)
				fmt.Fprintln(output)
			}
			fmt.Fprintf(output, "proposal_count=%d at height=%d\n", len(reports), state.Block.Header.Height)
		})
	})
}

func newGovernanceExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export ID --output FILE",
		Short:   "Write a proposal of the ledger to a file, for \"member sign\" on an offline machine",
		Example: "  maren governance export \"$ID\" --output proposal.json",
		Args:    RequireArguments(1),
	}
	outputPath := addOutputFlag(command)
	return runWithLedger(command, func(arguments []string, client *ledgerclient.Client) error {
		proposal, err := fetchProposal(command.Context(), client, arguments[0])
		if err != nil {
			return err
		}
		return governance.WriteDocument(*outputPath, client.LightClient().Chain().ID(), &pb.Document{Kind: &pb.Document_Proposal{Proposal: proposal}})
	})
}
