package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

// Exit statuses of the commands that submit a transaction. With status 1 it has not executed.
const (
	statusRejected       = 2
	statusUnknownOutcome = 3
)

func newTxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tx RUNTIME METHOD ARGS_JSON",
		Short: "Submit a transaction, verify its receipt and print the outcome",
		Long: `Submit a transaction, verify its receipt and print the outcome as JSON. If ARGS_JSON is "-", it is
read from standard input.

Exit status: 0 succeeded, 1 not executed, 2 finalized with an error code, 3 outcome unknown.`,
		Example: `  maren tx kv put '{"key":"greeting","value":"hello"}' --receipt receipt.json
  maren tx claims deposit '{"deposit":"d1","party":"insurer","amount":100000}'`,
		Args: RequireArguments(3),
	}
	return runTransaction(command, func(arguments []string) (client.Call, error) {
		call := client.Call{Runtime: arguments[0], Method: arguments[1], Args: []byte(arguments[2])}
		if arguments[2] != "-" {
			return call, nil
		}
		content, err := io.ReadAll(io.LimitReader(command.InOrStdin(), protocol.MaxTransactionBytes+1))
		if len(content) > protocol.MaxTransactionBytes {
			return call, fmt.Errorf("standard input exceeds max_transaction_bytes=%d", protocol.MaxTransactionBytes)
		}
		call.Args = bytes.TrimPrefix(content, []byte("\ufeff"))
		return call, err
	})
}

// runTransaction makes command submit the call that buildCall returns.
func runTransaction(command *cobra.Command, buildCall func(arguments []string) (client.Call, error)) *cobra.Command {
	receiptPath := command.Flags().String("receipt", "", "write the receipt to this `file`")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		call, err := buildCall(arguments)
		if err := errors.Join(err, checkWritable(*receiptPath)); err != nil {
			return err
		}
		result, err := networkClient.ExecuteCall(command.Context(), key, call)
		if unknown, found := errors.AsType[*client.UnknownOutcomeError](err); found {
			return WithExitStatus(fmt.Errorf("%w\nbefore repeating it, run: maren receipt fetch %s %s", err, call.Runtime, unknown.TransactionID), statusUnknownOutcome)
		} else if err != nil {
			return err
		}
		if err := reportResult(command, result, *receiptPath); err != nil {
			return WithExitStatus(fmt.Errorf("transaction_id=%s is finalized, but: %w", result.TransactionID, err), statusUnknownOutcome)
		}
		if code := result.Outcome.Error; code != "" {
			return WithExitStatus(fmt.Errorf("the transaction is finalized with error=%q", code), statusRejected)
		}
		return nil
	})
	return AddJSONFlag(AddTimeoutFlag(command, requestTimeout))
}
