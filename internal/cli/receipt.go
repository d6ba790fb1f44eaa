package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/jsonl"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func newReceiptCommand() *cobra.Command {
	return NewGroupCommand("receipt", "Verify a receipt, or fetch one again", newReceiptFetchCommand(), newReceiptVerifyCommand())
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify FILE",
		Short:   "Verify a receipt offline and print what it proves",
		Example: "  maren receipt verify receipt.json --genesis genesis.json",
		Args:    RequireArguments(1),
	}
	genesisPath := command.Flags().String("genesis", "", "the trusted genesis `file` (default: that of the home)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := readGenesis(command, *genesisPath)
		if err != nil {
			return err
		}
		encoded, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		if err := jsonl.CheckEncoding(encoded, "JSON"); err != nil {
			return fmt.Errorf("%s was not checked: %w", arguments[0], err)
		}
		execution, err := VerifyReceipt(genesis, encoded)
		if err != nil {
			return fmt.Errorf("%s is not a valid receipt: %w", arguments[0], err)
		}
		return printJSON(command, verify.NewReport(execution))
	}
	return AddJSONFlag(command)
}

func newReceiptFetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fetch RUNTIME TRANSACTION_ID",
		Short: "Fetch and verify the receipt of an earlier transaction",
		Long: "Fetch and verify the receipt of an earlier transaction. Without a receipt the exit status is 3, outcome\n" +
			"unknown: the transaction may be pending, or its receipt pruned.",
		Example: "  maren receipt fetch claims 5e1c...90ab --receipt receipt.json",
		Args:    RequireArguments(2),
	}
	receiptPath := command.Flags().String("receipt", "", "write the receipt to this `file`")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		transactionID, err := protocol.ParseHexadecimal("TRANSACTION_ID", arguments[1])
		if err != nil {
			return err
		}
		result, err := networkClient.FetchReceipt(command.Context(), key, arguments[0], transactionID)
		if err != nil {
			return WithExitStatus(fmt.Errorf("%w\nthe transaction may have executed all the same, or may still execute", err), statusUnknownOutcome)
		}
		return reportResult(command, result, verify.NewReport(&result.Execution), *receiptPath)
	})
	return AddJSONFlag(AddTimeoutFlag(command, requestTimeout))
}

// VerifyReceipt verifies the content of a receipt file offline.
func VerifyReceipt(genesis *pb.Genesis, encoded []byte) (*verify.Execution, error) {
	lightClient, err := verify.NewLightClient(genesis)
	if err != nil {
		return nil, err
	}
	receipt, err := verify.DecodeReceipt(encoded)
	if err != nil {
		return nil, err
	}
	return lightClient.CheckReceipt(receipt)
}

// reportResult prints report, and writes the receipt unless receiptPath is empty.
func reportResult(command *cobra.Command, result *client.Result, report any, receiptPath string) error {
	recordRound(command, result.Runtime, result.Round)
	err := printJSON(command, report)
	if err == nil && receiptPath != "" {
		err = writeReceipt(result, receiptPath)
	}
	if err != nil {
		return WithExitStatus(fmt.Errorf("transaction_id=%s is finalized, but: %w", result.TransactionID, err), statusUnknownOutcome)
	}
	return nil
}

func writeReceipt(result *client.Result, receiptPath string) error {
	encoded, err := protocol.EncodeJSON(result.Receipt)
	if err != nil {
		return err
	}
	// A receipt holds the outcome and its events, which are application data.
	return os.WriteFile(receiptPath, encoded, configfile.SecretMode)
}

// checkWritable finds a wrong output path before an action that cannot be repeated. It changes no file.
func checkWritable(path string) error {
	if path == "" {
		return nil
	}
	_, statErr := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, configfile.SecretMode)
	if err != nil {
		return err
	}
	if errors.Is(statErr, fs.ErrNotExist) {
		err = os.Remove(path)
	}
	return errors.Join(err, file.Close())
}
