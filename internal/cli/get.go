package cli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get RUNTIME KEY",
		Short:   "Print a key's verified value as JSON, or null if it is proved absent",
		Example: "  maren get claims balance/clinic\n  maren get kv greeting --node compute-3",
		Args:    RequireArguments(2),
	}
	getMinRound := addMinRoundFlag(command)
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		query := client.KeyQuery{Runtime: arguments[0], Key: protocol.ParseKey(arguments[1]), MinRound: getMinRound(arguments[0])}
		value, err := networkClient.ReadKey(command.Context(), key, query)
		if err != nil {
			return err
		}
		recordRound(command, arguments[0], value.Round)
		return printJSON(command, value.JSON)
	})
	return AddJSONFlag(AddTimeoutFlag(command, requestTimeout))
}
