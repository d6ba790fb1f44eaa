package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func newMemberCommand() *cobra.Command {
	return NewGroupCommand("member", "Use an organization's operator key; only \"publish\" needs the network",
		newMemberInitCommand(), newMemberContributeCommand(), newMemberSignCommand(), newMemberPublishCommand(), newMemberRotateKeyCommand())
}

// runAsMember makes command call run with the operator key of the home.
func runAsMember(command *cobra.Command, run func(arguments []string, member *governance.Member) error) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		member, err := openMember(command)
		if err != nil {
			return err
		}
		return run(arguments, member)
	}
	return command
}

func openMember(command *cobra.Command) (*governance.Member, error) {
	path, err := ResolveHomePath(command)
	if err != nil {
		return nil, err
	}
	return governance.OpenMember(path)
}

func newMemberInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init NAME --region REGION --chain-id ID",
		Short:   "Create a home with an operator key and an account, and print their public keys",
		Example: "  maren member init north-clinic --region north --chain-id cooperative-1",
		Args:    RequireArguments(1),
	}
	region := addRequiredFlag(command, "region", "`name` of the failure domain of the member's nodes")
	chainID := addRequiredFlag(command, "chain-id", "`name` of the network")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path, err := ResolveHomePath(command)
		if err != nil {
			return err
		}
		keyring := home.GenerateKeyring()
		member, err := governance.CreateMember(path, governance.Identity{ChainID: *chainID, Name: arguments[0], Region: *region}, keyring)
		if err == nil {
			printLines(command, fmt.Sprintf("operator_key=%x", member.GetOperator().PublicKey), "account="+keyring.GetDefaultAccountKey().Public().String())
		}
		return err
	}
	return command
}

func newMemberContributeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "contribute [REQUEST_FILE...] --output FILE",
		Short:   "Sign the member's entry and its nodes, for a genesis or an admission",
		Example: "  maren member contribute validator/request.json compute/request.json --output north-clinic.json",
	}
	outputPath := addOutputFlag(command)
	return runAsMember(command, func(arguments []string, member *governance.Member) error {
		var nodes []*pb.SignedRegistration
		for _, path := range arguments {
			document, err := signDocument(command, member, path, "registration")
			if err != nil {
				return err
			}
			nodes = append(nodes, document.GetRegistration())
		}
		return governance.WriteDocument(*outputPath, member.ChainID, &pb.Document{Kind: &pb.Document_Contribution{Contribution: member.SignContribution(nodes...)}})
	})
}

func newMemberSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sign FILE --output FILE",
		Short:   "Sign a node's request or a proposal, and print what was signed",
		Example: "  maren member sign proposal.json --output ballot.json\n  maren member sign compute/request.json --output registration.json",
		Args:    RequireArguments(1),
	}
	outputPath := addOutputFlag(command)
	return runAsMember(command, func(arguments []string, member *governance.Member) error {
		document, err := signDocument(command, member, arguments[0], "registration", "proposal")
		if err != nil {
			return err
		}
		return governance.WriteDocument(*outputPath, member.ChainID, document)
	})
}

func signDocument(command *cobra.Command, member *governance.Member, path string, expectedKinds ...string) (*pb.Document, error) {
	document, err := governance.ReadDocument(path, member.ChainID, expectedKinds...)
	if err != nil {
		return nil, err
	}
	if proposal := document.GetProposal(); proposal != nil {
		printLines(command, governance.DescribeProposal(member.Chain, proposal)...)
		return &pb.Document{Kind: &pb.Document_Ballot{Ballot: member.SignBallot(proposal)}}, nil
	}
	signed, err := member.ApproveRegistration(document.GetRegistration())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	printLines(command, governance.DescribeRegistration(signed))
	return &pb.Document{Kind: &pb.Document_Registration{Registration: signed}}, nil
}

func newMemberPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "publish FILE",
		Short:   "Send a signed registration or ballot, and wait until the ledger proves it",
		Example: "  maren member publish ballot.json",
		Args:    RequireArguments(1),
	}
	return runWithLedger(command, func(arguments []string, client *ledgerclient.Client) error {
		document, err := governance.ReadDocument(arguments[0], client.LightClient().Chain().ID(), "registration", "ballot")
		if err != nil {
			return err
		}
		if signed, ballot := document.GetBallot(), (&pb.Ballot{}); signed != nil {
			if err := proto.Unmarshal(signed.Body, ballot); err != nil {
				return fmt.Errorf("%s: decode ballot: %w", arguments[0], err)
			}
			return publishBallot(command, client, ballot.Proposal, ballot.Operator, signed)
		}
		if len(document.GetRegistration().OperatorSignature) == 0 {
			return fmt.Errorf("%s has no operator_signature: run \"maren member sign\" on it", arguments[0])
		}
		if err := governance.Register(command.Context(), client, document.GetRegistration()); err != nil {
			return err
		}
		printLines(command, "published "+governance.DescribeRegistration(document.GetRegistration()))
		return nil
	})
}

func newMemberRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rotate-key --output FILE",
		Short:   "Replace the operator key, and write the ballot that revokes the old one",
		Example: "  maren member rotate-key --output rotation.json\n  maren member publish rotation.json",
		Args:    cobra.NoArgs,
	}
	outputPath := addOutputFlag(command)
	return runAsMember(command, func(_ []string, member *governance.Member) error {
		retiredPath, err := member.RotateKey(*outputPath)
		if err == nil {
			printLines(command, fmt.Sprintf("operator_key=%x", member.GetOperator().PublicKey), fmt.Sprintf("Publish %s, and then delete %s.", *outputPath, retiredPath))
		}
		return err
	})
}
