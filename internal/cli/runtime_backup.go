package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/backup"
	"github.com/maren-ledger/maren/protocol"
)

func newRuntimeBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup RUNTIME --node-directory DIRECTORY --output FILE",
		Short:   "Write a runtime's newest state from a node to a verified file",
		Example: "  maren runtime backup claims --node-directory /var/lib/maren/compute-0 --output claims.backup",
		Args:    RequireArguments(1),
	}
	nodePath, outputPath := addRequiredFlag(command, "node-directory", "`directory` of a compute node"), addOutputFlag(command)
	isOffline := command.Flags().Bool("offline", false, "read the files of a stopped node, whose round may be older than the runtime's; needs no validator")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := home.ReadGenesis(*nodePath)
		if err != nil {
			return err
		}
		write := backup.Write
		if *isOffline {
			write = writeOfflineBackup
		}
		var summary backup.Summary
		if err := configfile.WriteStream(*outputPath, configfile.SecretMode, func(output io.Writer) (err error) {
			if summary, err = write(command.Context(), *nodePath, arguments[0], output); err != nil {
				return err
			}
			return backup.CheckReplaceable(command.Context(), genesis, *outputPath, summary)
		}); err != nil {
			return err
		}
		// A script must not take such a file for a backup that can revive the runtime.
		if err := summary.CheckComplete(); err != nil {
			return fmt.Errorf("wrote %s with root=%s, but this %w", *outputPath, summary.Root, err)
		}
		return printBackupSummary(command, "wrote", summary)
	}
	return AddJSONFlag(command)
}

func writeOfflineBackup(ctx context.Context, nodePath, runtime string, output io.Writer) (backup.Summary, error) {
	directory, err := openOwnNodeDirectory(nodePath)
	if err != nil {
		return backup.Summary{}, err
	}
	summary, err := backup.WriteOffline(ctx, directory, runtime, output)
	return summary, errors.Join(err, directory.Close())
}

func openOwnNodeDirectory(path string) (*nodedir.Directory, error) {
	if err := nodedir.CheckOwner(path); err != nil {
		return nil, err
	}
	return nodedir.Open(path)
}

func newRuntimeRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "restore FILE --node-directory DIRECTORY",
		Short:   "Verify a backup and make it the state of a stopped node",
		Example: "  maren runtime restore claims.backup --node-directory /var/lib/maren/compute-0",
		Args:    RequireArguments(1),
	}
	nodePath := addRequiredFlag(command, "node-directory", "`directory` of a stopped compute node")
	verifyOnly := command.Flags().Bool("verify-only", false, "check the backup against the directory's genesis and change nothing; the node may be running")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		run := restoreBackup
		if *verifyOnly {
			run = verifyBackup
		}
		defer func() { _ = input.Close() }() // The file is only read.
		return run(command, *nodePath, input)
	}
	return AddJSONFlag(command)
}

func newRuntimeExportBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-backup FILE [PREFIX] --output FILE",
		Short: "Verify a backup offline, and write its entries and modules",
		Long: "Writes the same JSON Lines as \"maren export\", as of the backup's round, however old that is.\n" +
			"It needs only the genesis file. The output appears only when the whole backup is verified.",
		Example: "  maren runtime export-backup claims.backup --genesis genesis.json --output claims.jsonl",
		Args:    cobra.RangeArgs(1, 2),
	}
	outputPath := addOutputFlag(command)
	genesisPath := command.Flags().String("genesis", "", "the trusted genesis `file` (default: that of the home)")
	modulesPath := command.Flags().String("modules", "", "write the backup's WebAssembly modules to this `directory`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := readGenesis(command, *genesisPath)
		if err != nil {
			return err
		}
		options := backup.ExportOptions{Prefix: protocol.ParseKey(strings.Join(arguments[1:], "")), ModulesPath: *modulesPath}
		var summary backup.ExportSummary
		if err := exportBackup(arguments[0], *outputPath, func(input io.Reader, output io.Writer) (err error) {
			summary, err = backup.Export(command.Context(), genesis, input, output, options)
			return err
		}); err != nil {
			return err
		}
		return printJSON(command, summary)
	}
	return AddJSONFlag(command)
}

// exportBackup creates the output only if export succeeds.
func exportBackup(backupPath, outputPath string, export func(input io.Reader, output io.Writer) error) error {
	input, err := os.Open(backupPath)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }() // The file is only read.
	if err := checkOutputDiffers(input, outputPath, "the backup"); err != nil {
		return err
	}
	if err := configfile.WriteStream(outputPath, configfile.SecretMode, func(output io.Writer) error { return export(input, output) }); err != nil {
		return fmt.Errorf("export %s: %w", backupPath, err)
	}
	return nil
}

// checkOutputDiffers refuses a path whose replacement would destroy the input.
func checkOutputDiffers(input *os.File, outputPath, inputName string) error {
	target, err := os.Lstat(outputPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	source, err := input.Stat()
	if err != nil {
		return err
	}
	if os.SameFile(source, target) {
		return fmt.Errorf("--output=%s must be a regular file other than %s", outputPath, inputName)
	}
	return nil
}

func verifyBackup(command *cobra.Command, nodePath string, input *os.File) error {
	genesis, err := home.ReadGenesis(nodePath)
	if err != nil {
		return err
	}
	summary, err := backup.Verify(command.Context(), genesis, input)
	if err != nil {
		return fmt.Errorf("%s: %w", input.Name(), err)
	}
	return printBackupSummary(command, "verified", summary)
}

func restoreBackup(command *cobra.Command, nodePath string, input *os.File) error {
	directory, err := openOwnNodeDirectory(nodePath)
	if err != nil {
		return err
	}
	summary, err := backup.Restore(command.Context(), directory, input)
	if err := errors.Join(err, directory.Close()); err != nil {
		return fmt.Errorf("restore %s: %w", input.Name(), err)
	}
	if err := printBackupSummary(command, "restored", summary); err != nil {
		return err
	}
	err = backup.CheckCurrent(command.Context(), directory, summary)
	if errors.Is(err, backup.ErrRoundUnknown) {
		command.PrintErrln(err)
		return nil
	}
	return err
}

func printBackupSummary(command *cobra.Command, action string, summary backup.Summary) error {
	return PrintReport(command, summary, func(output io.Writer) {
		if summary.IsInitialState {
			fmt.Fprintf(output, "%s an initial state with root=%s data_bytes=%d\n", action, summary.Root, summary.DataBytes)
			return
		}
		fmt.Fprintf(output, "%s runtime=%s round=%d root=%s data_bytes=%d module_count=%d\n",
			action, summary.Runtime, summary.Round, summary.Root, summary.DataBytes, len(summary.Modules))
		if summary.LacksRoundData {
			fmt.Fprintf(output, "the backup lacks the receipts and events of round=%d\n", summary.Round)
		}
	})
}
