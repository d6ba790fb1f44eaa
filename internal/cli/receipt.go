package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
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
	isOnline := command.Flags().Bool("online", false, "also ask the validators whether the members have declared the receipt's round lost")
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
		report := verify.NewReport(execution)
		if err := printJSON(command, report); err != nil {
			return err
		}
		if *isOnline {
			if err := checkRoundKept(command.Context(), genesis, report.Runtime, report.Round); err != nil {
				return fmt.Errorf("%s is valid, but: %w", arguments[0], err)
			}
		}
		if cause := client.GetUnknownOutcomeCause(report.Error); cause != nil {
			return WithExitStatus(fmt.Errorf("%s is valid, but proves no outcome of the call: %w", arguments[0], cause), statusUnknownOutcome)
		}
		if report.Repetition == nil {
			return nil
		}
		return WithExitStatus(fmt.Errorf("%s is valid, but proves only a repetition, and not whether the call succeeded\n"+
			"for the call's receipt, run: maren receipt fetch %s %s", arguments[0], report.Runtime, report.Repetition.TransactionID), statusUnknownOutcome)
	}
	return AddJSONFlag(command)
}

func newReceiptFetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fetch RUNTIME TRANSACTION_ID",
		Short: "Fetch and verify the receipt of an earlier transaction",
		Long: "Fetch and verify the receipt of an earlier transaction. Without a receipt the exit status is 3, outcome\n" +
			"unknown: the transaction may be pending, or its receipt pruned. For a transaction that repeats an\n" +
			"idempotency key, the outcome and receipt are those of the key's first transaction. With a message ID,\n" +
			"the sending runtime gives the receipt of the reply, and the called runtime that of the call.",
		Example: "  maren receipt fetch claims 5e1c...90ab --receipt receipt.json",
		Args:    RequireArguments(2),
	}
	receiptPath := command.Flags().String("receipt", "", "write the receipt to this `file`")
	shouldWait := command.Flags().Bool("wait", false, "ask again until the receipt exists or --timeout ends, as for a message that is on its way")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		transactionID, err := protocol.ParseHexadecimal("TRANSACTION_ID", arguments[1])
		if err != nil {
			return err
		}
		fetchReceipt := networkClient.FetchReceipt
		if *shouldWait {
			fetchReceipt = networkClient.WaitForReceipt
		}
		result, err := fetchReceipt(command.Context(), key, arguments[0], transactionID)
		if errors.Is(err, client.ErrKeyQuotaExceeded) {
			return WithExitStatus(err, statusUnknownOutcome)
		} else if err != nil {
			return WithExitStatus(fmt.Errorf("%w\nthe transaction may have executed all the same, or may still execute", err), statusUnknownOutcome)
		}
		return reportResult(command, result, idempotency.NewLookup(result), *receiptPath)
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
		err = writeReceipt(result.Receipt, receiptPath)
	}
	if err != nil {
		return WithExitStatus(fmt.Errorf("transaction_id=%s is finalized, but: %w", result.TransactionID, err), statusUnknownOutcome)
	}
	return nil
}

// selectReceiptWithCall falls back to the file at receiptPath, so that a repeated command keeps what the first has saved.
func selectReceiptWithCall(command *cobra.Command, networkClient *client.Client, result *client.Result, receiptPath string) *pb.Receipt {
	receipt, callErr := result.BuildReceiptWithCall()
	if callErr == nil {
		return receipt
	}
	// A pipe or a device could block the read.
	if !isStream(receiptPath) {
		encoded, _ := os.ReadFile(receiptPath) // Without content, the decoding fails.
		if saved, err := verify.DecodeReceipt(encoded); err == nil {
			execution, err := networkClient.LightClient().CheckReceipt(saved)
			if err == nil && execution.TransactionID == result.TransactionID && execution.Call != nil {
				return saved
			}
		}
	}
	command.PrintErrf("maren: warning: the receipt does not include the call: %v\n", callErr)
	return result.Receipt
}
