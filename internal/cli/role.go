package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

// maxAccountNameBytes keeps a mistyped public key from being taken for a name.
const maxAccountNameBytes = 32

func newRoleCommand() *cobra.Command {
	return NewGroupCommand("role", "Change an account's roles, as an admin of the runtime",
		newRoleChangeCommand("grant", "Give a role to an account", client.NewGrantCall),
		newRoleChangeCommand("revoke", "Remove a role from an account", client.NewRevokeCall))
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
