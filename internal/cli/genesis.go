package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func newGenesisCommand() *cobra.Command {
	return NewGroupCommand("genesis", "Found a network from its members' contributions",
		newGenesisAssembleCommand(), newGenesisSignCommand(), newGenesisFinalizeCommand(), newGenesisVerifyCommand(), newGenesisRefreshCommand())
}

func newGenesisAssembleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "assemble SETTINGS_FILE CONTRIBUTION_FILE... --output FILE",
		Short:   "Write the draft genesis; the same files give the same draft in any order",
		Example: "  maren genesis assemble network.toml contributions/*.json --output draft.json",
		Args:    cobra.MinimumNArgs(2),
	}
	outputPath := addOutputFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := governance.AssembleGenesis(arguments[0], arguments[1:])
		if err != nil {
			return err
		}
		printLines(command, governance.DescribeGenesis(genesis)...)
		return configfile.WriteGenesis(*outputPath, genesis)
	}
	return command
}

func newGenesisSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sign DRAFT_FILE --output FILE",
		Short:   "Check a draft, print it, and sign it with the operator key",
		Example: "  maren genesis sign draft.json --output signatures/north-clinic.json",
		Args:    RequireArguments(1),
	}
	outputPath := addOutputFlag(command)
	return runAsMember(command, func(arguments []string, member *governance.Member) error {
		genesis, err := configfile.ReadDraftGenesis(arguments[0])
		if err != nil {
			return err
		}
		signature, err := member.SignGenesis(genesis)
		if err != nil {
			return err
		}
		printLines(command, governance.DescribeGenesis(genesis)...)
		return governance.WriteDocument(*outputPath, member.ChainID, &pb.Document{Kind: &pb.Document_GenesisSignature{GenesisSignature: signature}})
	})
}

func newGenesisFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "finalize DRAFT_FILE SIGNATURE_FILE... --output FILE",
		Short:   "Add the signatures of all founders to a draft",
		Example: "  maren genesis finalize draft.json signatures/*.json --output genesis.json",
		Args:    cobra.MinimumNArgs(2),
	}
	outputPath := addOutputFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		genesis, err := configfile.ReadDraftGenesis(arguments[0])
		if err != nil {
			return err
		}
		if err := governance.AddSignatures(genesis, arguments[1:]); err != nil {
			return err
		}
		return configfile.WriteGenesis(*outputPath, genesis)
	}
	return command
}

func newGenesisVerifyCommand() *cobra.Command {
	return AddJSONFlag(&cobra.Command{
		Use:     "verify FILE",
		Short:   "Check that a genesis is valid and signed by every founder, and print it",
		Example: "  maren genesis verify genesis.json",
		Args:    RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := configfile.ReadDraftGenesis(arguments[0])
			if err != nil {
				return err
			}
			if err := governance.CheckGenesis(genesis); err != nil {
				return err
			}
			report := map[string]string{"chain_id": genesis.ChainId, "genesis_hash": protocol.HashGenesis(genesis).String()}
			if lines := governance.DescribeUnsignedFields(genesis); len(lines) > 0 {
				report["unsigned"] = strings.Join(lines, "\n")
			}
			return PrintReport(command, report, func(output io.Writer) { fmt.Fprintln(output, strings.Join(governance.DescribeGenesis(genesis), "\n")) })
		},
	})
}

func newGenesisRefreshCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "refresh",
		Short:   "Record the current validators' addresses and keys in the home's genesis file; its hash stays the same",
		Example: "  maren genesis refresh",
		Args:    cobra.NoArgs,
	}
	return runWithLedger(command, func(_ []string, client *ledgerclient.Client) error {
		if err := client.FetchAllChanges(command.Context()); err != nil {
			return err
		}
		state, err := governance.FetchState(command.Context(), client, governance.NoProposals)
		if err != nil {
			return err
		}
		path, err := ResolveHomePath(command)
		if err != nil {
			return err
		}
		genesis, err := home.ReadGenesis(path)
		if err != nil {
			return err
		}
		genesis.EntryPoints = state.Registry.ListValidators()
		genesis.TrustedChanges = client.LightClient().ListValidatorSetChanges()
		return configfile.WriteGenesis(filepath.Join(path, configfile.GenesisFileName), genesis)
	})
}
