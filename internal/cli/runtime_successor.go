package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/backup"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// describeSuccessor returns the settings that a new runtime inherits, which are none without --replace.
func (f *initialStateFlags) describeSuccessor(r *rollout) (*pb.RuntimeDescriptor, error) {
	var source backup.Predecessor
	if r.initialState != nil {
		source = r.initialState.Predecessor
		if r.initialState.Root.Equal(r.state.Registry.Runtimes[f.replacedRuntime].GetInitialStateRoot()) {
			source = backup.Predecessor{Runtime: f.replacedRuntime}
		}
	}
	predecessor := r.state.Registry.Runtimes[source.Runtime]
	switch {
	case source.Runtime == "" && f.replacedRuntime == "":
		return &pb.RuntimeDescriptor{}, nil
	case f.replacedRuntime == "":
		return nil, fmt.Errorf("%s is from a backup of runtime=%.64q, with its idempotency keys: pass --replace to retire that runtime, "+
			"or import the backup with --rows-only for an independent copy", f.path, source.Runtime)
	case source.Runtime != f.replacedRuntime:
		return nil, fmt.Errorf("%s lacks the idempotency keys of runtime=%.64q: import a backup of it, without --rows-only", f.path, f.replacedRuntime)
	case predecessor == nil:
		return nil, fmt.Errorf("--replace=%.64q is not registered", source.Runtime)
	}
	tip := &pb.RuntimeTip{}
	if _, err := r.ledger.ReadRow(r.command.Context(), protocol.TableTips.Key(source.Runtime), tip); err != nil {
		return nil, err
	}
	replaced := &pb.ReplacedRuntime{
		Name: source.Runtime, RestoredRound: source.Round, LastRound: tip.Header.GetInput().GetRound(),
		KeyRuntime: ledger.GetKeyRuntime(predecessor), IgnoredHosts: f.ignoredHosts,
	}
	r.command.PrintErrf("Runtime %s %s.\n", r.name, describeReplaced(replaced))
	return &pb.RuntimeDescriptor{
		ReplacedRuntime: replaced, Hosts: predecessor.Hosts, PrimarySize: predecessor.PrimarySize, BackupSize: predecessor.BackupSize,
		MaxBatchTransactions: predecessor.MaxBatchTransactions, MaxBatchBytes: predecessor.MaxBatchBytes,
		KeyWindowMs: predecessor.KeyWindowMs, StateQuotaBytes: predecessor.StateQuotaBytes,
		RetentionMs: predecessor.RetentionMs, ArchiveHosts: predecessor.ArchiveHosts, AllowsLongerRetention: predecessor.AllowsLongerRetention,
	}, nil
}

func describeReplaced(replaced *pb.ReplacedRuntime) string {
	return fmt.Sprintf("replaces runtime=%s, of which %s", replaced.Name, protocol.DescribeLostRounds(replaced.RestoredRound, replaced.LastRound))
}

func describeSuccession(descriptor *pb.RuntimeDescriptor) (texts []string) {
	if replaced := descriptor.ReplacedRuntime; replaced != nil {
		texts = append(texts, describeReplaced(replaced))
	}
	if successor := descriptor.Successor; successor != nil {
		texts = append(texts, formatSuccessor(successor))
	}
	return texts
}

func formatSuccessor(successor *pb.Successor) string {
	return fmt.Sprintf("replaced by runtime=%s, and %s", successor.Name, protocol.DescribeLostRounds(successor.RestoredRound, successor.LastRound))
}

// checkRoundKept returns an error if the members have declared round lost.
func checkRoundKept(ctx context.Context, genesis *pb.Genesis, runtime string, round uint64) error {
	client, err := ledgerclient.New(genesis, ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	descriptor, err := readLastDescriptor(ctx, client, runtime)
	if successor := descriptor.GetSuccessor(); successor != nil && round > successor.RestoredRound {
		return fmt.Errorf("the effects of round=%d are lost, because runtime=%s is %s", round, runtime, formatSuccessor(successor))
	}
	return err
}

// readLastDescriptor also finds a runtime that the members have removed. It returns nil for an unknown one.
func readLastDescriptor(ctx context.Context, client *ledgerclient.Client, runtime string) (*pb.RuntimeDescriptor, error) {
	descriptor := &pb.RuntimeDescriptor{}
	if found, err := client.ReadRow(ctx, protocol.TableRuntimes.Key(runtime), descriptor); found || err != nil {
		return descriptor, err
	}
	rows, _, err := client.ReadRange(ctx, protocol.NewPointRange(ledger.EncodeRetiredKey(runtime)))
	if err != nil || len(rows) == 0 || len(rows[0].Value) == 0 {
		return nil, err
	}
	return client.FetchDescriptor(ctx, rows[0].Value)
}

func newRuntimeExportRolesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-roles BACKUP --output FILE",
		Short: "Write the roles in a backup as calls for \"maren submit\", except admin",
		Long: "A successor inherits no role, because a lost round may have revoked one. Review the file before you submit it.\n" +
			"It needs only the genesis file.",
		Example: "  maren runtime export-roles claims.backup --output roles.jsonl",
		Args:    RequireArguments(1),
	}
	return runBackupExport(command, "role_count", backup.ExportRoles)
}

func newRuntimeExportCallsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-calls BACKUP --output FILE",
		Short: "Write the calls to other runtimes that have no result in a backup",
		Long: "A successor inherits no channel, because it could execute a call twice. A listed call may have executed: ask its\n" +
			"runtime for the receipt of its message_id. The command needs only the genesis file.",
		Example: "  maren runtime export-calls pharmacy.backup --output calls.jsonl",
		Args:    RequireArguments(1),
	}
	return runBackupExport(command, "call_count", backup.ExportCalls)
}

// runBackupExport completes a command that writes the lines which export takes from a backup.
func runBackupExport(command *cobra.Command, countName string, export func(context.Context, *pb.Genesis, io.Reader, io.Writer) (int, error)) *cobra.Command {
	outputPath := addOutputFlag(command)
	genesisPath := command.Flags().String("genesis", "", "the trusted genesis `file` (default: that of the home)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := readGenesis(command, *genesisPath)
		if err != nil {
			return err
		}
		lineCount := 0
		if err := exportBackup(arguments[0], *outputPath, func(input io.Reader, output io.Writer) (err error) {
			lineCount, err = export(command.Context(), genesis, input, output)
			return err
		}); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "wrote %s %s=%d\n", *outputPath, countName, lineCount)
		return nil
	}
	return command
}
