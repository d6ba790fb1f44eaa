package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

// maxAccountNameBytes keeps a mistyped public key from being taken for a name.
const maxAccountNameBytes = 32

func newRoleCommand() *cobra.Command {
	return NewGroupCommand("role", "List a runtime's roles, or change them as its admin",
		newRoleListCommand(),
		newRoleChangeCommand("grant", "Give a role to an account", client.NewGrantCall),
		newRoleChangeCommand("revoke", "Remove a role from an account", client.NewRevokeCall))
}

type grantReport struct {
	Account string `json:"account"`
	Role    string `json:"role"`
}

type roleListReport struct {
	Round  uint64        `json:"round"`
	Root   string        `json:"root"`
	Grants []grantReport `json:"grants"`
}

func newRoleListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list RUNTIME",
		Short:   "Print every account's roles, with a proof that none is missing, as an auditor or admin",
		Example: "  maren role list claims",
		Args:    RequireArguments(1),
	}
	getMinRound := addMinRoundFlag(command)
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		list, err := networkClient.ListRoles(command.Context(), key, arguments[0], getMinRound(arguments[0]))
		if err != nil {
			return err
		}
		recordRound(command, arguments[0], list.Round)
		report := roleListReport{Round: list.Round, Root: list.StateRoot.String(), Grants: []grantReport{}}
		for _, grant := range list.Grants {
			report.Grants = append(report.Grants, grantReport{Account: grant.Account.String(), Role: grant.Role})
		}
		return PrintReport(command, report, func(output io.Writer) {
			fmt.Fprintln(output, "ACCOUNT\tROLE")
			for _, grant := range report.Grants {
				fmt.Fprintf(output, "%s\t%s\n", grant.Account, grant.Role)
			}
			fmt.Fprintf(output, "The list is complete for round %d.\n", report.Round)
		})
	})
	return AddJSONFlag(AddTimeoutFlag(command, requestTimeout))
}

func newRoleChangeCommand(name, summary string, newCall func(string, protocol.PublicKey, string) client.Call) *cobra.Command {
	command := &cobra.Command{
		Use:     name + " RUNTIME ACCOUNT ROLE",
		Short:   summary + ", given by its public key or its name in this home",
		Example: fmt.Sprintf("  maren role %s claims alice provider:north-clinic", name),
		Args:    RequireArguments(3),
	}
	return runTransaction(command, func(arguments []string) (client.Call, error) {
		account, err := resolveAccount(command, arguments[1])
		return newCall(arguments[0], account, arguments[2]), err
	})
}

func resolveAccount(command *cobra.Command, text string) (protocol.PublicKey, error) {
	if text == "" || len(text) > maxAccountNameBytes {
		return protocol.ParseHexadecimal("ACCOUNT", text)
	}
	opened, err := OpenHome(command)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	return opened.GetAccountKey(text).Public(), nil
}
