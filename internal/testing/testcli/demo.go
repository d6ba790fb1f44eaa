package testcli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var demoCalls = []struct{ method, args string }{
	{"deposit", `{"deposit":"d1","party":"insurer","amount":100000}`},
	{"submit", `{"provider":"clinic","claim":"c1","payer":"insurer","patient":"p1","day":1,"code":"mri","amount":45000,"note":""}`},
	{"adjudicate", `{"provider":"clinic","claim":"c1","payer":"insurer","approved":42000}`},
	{"settle", `{"provider":"clinic","claim":"c1","payer":"insurer"}`},
}

func newDemoCommand() *cobra.Command {
	return cli.AddTimeoutFlag(&cobra.Command{
		Use:     "demo",
		Short:   "Start a temporary network, settle a claim, verify its receipt and stop",
		Example: "  maren demo",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runDemo(command) },
	}, devnet.DefaultStartTimeout)
}

func runDemo(command *cobra.Command) error {
	supervisor, err := devnet.SuperviseTemporary()
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Starting %d validators and %d compute nodes, one process each.\n\n", devnet.DefaultValidatorCount, devnet.DefaultComputeNodeCount)
	network, err := supervisor.StartNetwork(command.Context(), devnet.Topology{})
	var receipt *pb.Receipt
	if err == nil {
		receipt, err = settleDemoClaim(command, network)
	}
	if err := errors.Join(err, supervisor.Stop()); err != nil {
		return err
	}

	encoded, err := protocol.EncodeJSON(receipt)
	if err != nil {
		return err
	}
	execution, err := cli.VerifyReceipt(network.Genesis, encoded)
	if err != nil {
		return err
	}
	return cli.PrintReport(command, nil, func(output io.Writer) {
		fmt.Fprintf(output, "\nThe network has stopped. The last receipt (%d bytes) verifies from the genesis file alone:\n", len(encoded))
		fmt.Fprintf(output, "  transaction\t%s\n", execution.TransactionID)
		fmt.Fprintf(output, "  result\t%s\n", execution.Outcome.Result)
		fmt.Fprintf(output, "  round\t%d of %s, with state root %s\n", execution.Round, execution.Runtime, execution.StateRoot)
		fmt.Fprintf(output, "  block\t%d, signed by %d of %d validators\n", execution.Height, len(receipt.Round.Block.Precommits), devnet.DefaultValidatorCount)
	})
}

func settleDemoClaim(command *cobra.Command, network *devnet.Network) (receipt *pb.Receipt, err error) {
	networkClient, err := client.New(network.Genesis, client.Options{})
	if err != nil {
		return nil, err
	}
	defer networkClient.Close()
	status, err := networkClient.GetStatus(command.Context())
	if err != nil {
		return nil, err
	}
	if err := cli.PrintReport(command, status, func(output io.Writer) { cli.WriteStatus(output, status) }); err != nil {
		return nil, err
	}
	for _, call := range demoCalls {
		fmt.Fprintf(command.OutOrStdout(), "\n$ maren tx claims %s '%s'\n", call.method, call.args)
		startedAt := time.Now()
		result, err := networkClient.ExecuteCall(command.Context(), network.GetDefaultAccountKey(), client.Call{Runtime: "claims", Method: call.method, Args: []byte(call.args)})
		if err != nil {
			return nil, err
		} else if result.Outcome.Error != "" {
			return nil, fmt.Errorf("method=%s: %s", call.method, result.Outcome.Error)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s, finalized and verified in %s\n", result.Outcome.Result, time.Since(startedAt).Round(time.Millisecond))
		receipt = result.Receipt
	}
	return receipt, nil
}
