package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get RUNTIME KEY",
		Short:   "Print a key's verified value as JSON, or null if it is proved absent",
		Example: "  maren get claims balance/clinic\n  maren get kv greeting --node compute-3\n  maren get claims claim/north/c1 --proof proof.json",
		Args:    RequireArguments(2),
	}
	getMinRound := addMinRoundFlag(command)
	proofPath := command.Flags().String("proof", "", "read in a transaction, and write its receipt to this `file`, which proves the value offline")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		query := client.KeyQuery{Runtime: arguments[0], Key: protocol.ParseKey(arguments[1]), MinRound: getMinRound(arguments[0])}
		readKey := networkClient.ReadKey
		if command.Flags().Changed("proof") {
			readKey = func(ctx context.Context, key *protocol.PrivateKey, query client.KeyQuery) (*client.Value, error) {
				return readKeyWithProof(ctx, networkClient, key, query, *proofPath)
			}
		}
		value, err := readKey(command.Context(), key, query)
		if err != nil {
			return err
		}
		recordRound(command, arguments[0], value.Round)
		return printJSON(command, value.JSON)
	})
	return AddJSONFlag(AddTimeoutFlag(command, requestTimeout))
}

func readKeyWithProof(
	ctx context.Context, networkClient *client.Client, key *protocol.PrivateKey, query client.KeyQuery, proofPath string,
) (*client.Value, error) {
	if proofPath == "" {
		return nil, errors.New("--proof is empty")
	}
	if err := checkWritable(proofPath); err != nil {
		return nil, err
	}
	value, receipt, err := networkClient.ProveKey(ctx, key, query)
	if err != nil {
		return nil, err
	}
	return value, writeReceipt(receipt, proofPath)
}
