package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// actionFlag is a flag that appends one action to a proposal.
type actionFlag struct {
	name, usage string
	parseAction func(value string, draft *governance.Draft) (*pb.GovernanceAction, error)
}

var actionFlags = []actionFlag{
	{"admit-member", "admit the member and the nodes in a contribution `file`", func(path string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		document, err := governance.ReadDocument(path, draft.ChainID, "contribution")
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_AdmitMember{AdmitMember: document.GetContribution()}}, err
	}},
	{"update-member", "give a member the key and the region in a contribution `file`", func(path string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		document, err := governance.ReadDocument(path, draft.ChainID, "contribution")
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpdateMember{UpdateMember: document.GetContribution()}}, err
	}},
	{"remove-member", "remove a `member` and its nodes", func(name string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_RemoveMember{RemoveMember: name}}, nil
	}},
	{"add-validator", "add the validator in a signed registration `file`", func(path string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		document, err := governance.ReadDocument(path, draft.ChainID, "registration")
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_AddValidator{AddValidator: document.GetRegistration()}}, err
	}},
	{"remove-node", "remove a `node` and revoke its keys", func(name string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_RemoveNode{RemoveNode: name}}, nil
	}},
	{"suspend-node", "suspend a `node`", func(name string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SuspendNode{SuspendNode: name}}, nil
	}},
	{"reinstate-node", "end the suspension and the convictions of a `node`", func(name string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_ReinstateNode{ReinstateNode: name}}, nil
	}},
	{"create-runtime", "create the runtime in a TOML `file`", func(path string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		descriptor, err := draft.CreateRuntime(path)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_CreateRuntime{CreateRuntime: descriptor}}, err
	}},
	{"upgrade-runtime", "change the settings of a runtime that a TOML `file` names", func(path string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		descriptor, err := draft.UpgradeRuntime(path)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}, err
	}},
	{"upgrade-versions", "move a `runtime` to this release's engine and application versions", func(name string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		descriptor, err := draft.UpgradeVersions(name)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}, err
	}},
	{"set-hosts", "let exactly these members host a runtime: `runtime=member,...`", func(value string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		runtime, hosts, found := strings.Cut(value, "=")
		if !found {
			return nil, errors.New("expected runtime=member,member")
		}
		setting := draft.SetHosts(runtime, strings.Fields(strings.ReplaceAll(hosts, ",", " ")))
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: setting}}, nil
	}},
	{"replace-admins", "make exactly these accounts a runtime's admins: `runtime=account,...`", func(value string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		return parseAdminReplacement(value, &pb.AdminReplacement{}, draft)
	}},
	{"reset-roles", "revoke every role in a runtime, and make these accounts its admins: `runtime=account,...`", func(value string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		return parseAdminReplacement(value, &pb.AdminReplacement{RevokesAllRoles: true}, draft)
	}},
	{"connect-runtimes", "let two runtimes call each other: `runtime,runtime`", func(value string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		runtime, peer, found := strings.Cut(value, ",")
		if !found {
			return nil, errors.New("expected runtime,runtime")
		}
		pair := &pb.RuntimePeer{Runtime: runtime, Peer: peer}
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_ConnectRuntimes{ConnectRuntimes: pair}}, draft.ConnectRuntimes(pair)
	}},
	{"remove-peer", "give up the replies of a retired peer: `runtime=peer`", func(value string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		runtime, peer, found := strings.Cut(value, "=")
		if !found {
			return nil, errors.New("expected runtime=peer")
		}
		pair := &pb.RuntimePeer{Runtime: runtime, Peer: peer}
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_RemovePeer{RemovePeer: pair}}, draft.RemovePeer(pair)
	}},
	{"retire-runtime", "make a `runtime` read-only for good", func(name string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_RetireRuntime{RetireRuntime: name}}, nil
	}},
	{"set-parameters", "change the epoch parameters that a TOML `file` names", func(path string, draft *governance.Draft) (*pb.GovernanceAction, error) {
		parameters, err := draft.SetParameters(path)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetParameters{SetParameters: parameters}}, err
	}},
	{"halt-height", "stop the validators after the block at this `height`; 0 cancels a halt", func(value string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		height, err := strconv.ParseUint(value, 10, 64)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHaltHeight{SetHaltHeight: height}}, err
	}},
	{"protocol-version", "approve a protocol `version`, which begins once five sixths of the validators have it; 0 withdraws that", func(value string, _ *governance.Draft) (*pb.GovernanceAction, error) {
		version, err := strconv.ParseUint(value, 10, 32)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetProtocolVersion{SetProtocolVersion: uint32(version)}}, err
	}},
}

// parseAdminReplacement sets the runtime and the admins of replacement.
func parseAdminReplacement(value string, replacement *pb.AdminReplacement, draft *governance.Draft) (*pb.GovernanceAction, error) {
	runtime, accounts, found := strings.Cut(value, "=")
	if !found {
		return nil, errors.New("expected runtime=account,account")
	}
	replacement.Runtime = runtime
	for text := range strings.SplitSeq(accounts, ",") {
		account, err := protocol.ParseHexadecimal("account", text)
		if err != nil {
			return nil, err
		}
		replacement.Admins = append(replacement.Admins, account[:])
	}
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_ReplaceAdmins{ReplaceAdmins: replacement}}, draft.ReplaceAdmins(replacement)
}

// actionArgument is one occurrence of an actionFlag.
type actionArgument struct {
	actionFlag
	value string
}

func newGovernanceProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose ACTION_FLAG... --output FILE",
		Short: "Write a proposal whose actions apply together, in the order of the flags; the first vote opens it",
		Example: "  maren governance propose --admit-member east.json --set-hosts claims=north,south,west,east --output proposal.json\n" +
			"  maren governance vote proposal.json",
		Args: cobra.NoArgs,
	}
	var actions []actionArgument
	for _, flag := range actionFlags {
		command.Flags().Func(flag.name, flag.usage, func(value string) error {
			actions = append(actions, actionArgument{flag, value})
			return nil
		})
	}
	description := command.Flags().String("description", "", "public `text` that the ledger keeps")
	lifetime := command.Flags().Duration("expires-in", proposalLifetime, "how long members can vote")
	outputPath := addOutputFlag(command)
	codeCheck := addCodeCheckFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(actions) == 0 {
			return fmt.Errorf("no action flag was given; see \"%s --help\"", command.CommandPath())
		}
		genesis, err := readGenesis(command, "")
		if err != nil {
			return err
		}
		proposal := &pb.GovernanceProposal{Description: *description, ExpiryUnixMs: time.Now().Add(*lifetime).UnixMilli()}
		draft := &governance.Draft{ChainID: genesis.ChainId, FetchState: func(isRequired bool) (*governance.State, error) {
			return fetchSettings(command, genesis, isRequired)
		}}
		for _, argument := range actions {
			action, err := argument.parseAction(argument.value, draft)
			if err == nil {
				err = codeCheck.checkAction(genesis, action)
			}
			if err != nil {
				return fmt.Errorf("--%s=%q: %w", argument.name, argument.value, err)
			}
			proposal.Actions = append(proposal.Actions, action)
		}
		if proposal.BaseRegistryVersion, err = draft.FetchBaseVersion(); err != nil {
			return err
		}
		if err := recordHistoryCuts(command, genesis, proposal); err != nil {
			return err
		}
		// Writing comes first, because it refuses text that is not UTF-8.
		if err := governance.WriteDocument(*outputPath, genesis.ChainId, &pb.Document{Kind: &pb.Document_Proposal{Proposal: proposal}}); err != nil {
			return err
		}
		printLines(command, governance.DescribeProposal(protocol.NewChain(genesis.ChainId), proposal)...)
		if version := draft.FindAwaitedVersion(proposal); version != 0 {
			return printSignals(command, genesis, version)
		}
		return nil
	}
	return AddTimeoutFlag(command, ledgerTimeout)
}

func printSignals(command *cobra.Command, genesis *pb.Genesis, version uint32) error {
	client, err := ledgerclient.New(genesis, ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	line, err := governance.DescribeSignals(command.Context(), client, version)
	if err == nil {
		printLines(command, line)
	}
	return err
}

// optionalReadTimeout bounds the delay of a proposal that is written on an offline machine.
const optionalReadTimeout = 5 * time.Second

func fetchSettings(command *cobra.Command, genesis *pb.Genesis, isRequired bool) (*governance.State, error) {
	client, err := ledgerclient.New(genesis, ledgerclient.Options{})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	WarnIfDevnetStopped(command)
	if isRequired {
		return governance.FetchState(command.Context(), client, governance.NoProposals)
	}
	ctx, cancel := context.WithTimeout(command.Context(), optionalReadTimeout)
	defer cancel()
	state, err := governance.FetchState(ctx, client, governance.NoProposals)
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "The ledger is unreachable, so only decisions after the proposal's first vote can supersede it.")
		return nil, command.Context().Err()
	}
	return state, nil
}
