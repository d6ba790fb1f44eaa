package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/backup"
)

func newRuntimeBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup RUNTIME --node-directory DIRECTORY --output FILE",
		Short:   "Write a runtime's newest state from a running node to a verified file",
		Example: "  maren runtime backup claims --node-directory /var/lib/maren/compute-0 --output claims.backup",
		Args:    RequireArguments(1),
	}
	nodePath, outputPath := addRequiredFlag(command, "node-directory", "`directory` of a running compute node"), addOutputFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var summary backup.Summary
		if err := configfile.WriteStream(*outputPath, configfile.SecretMode, func(output io.Writer) (err error) {
			summary, err = backup.Write(command.Context(), *nodePath, arguments[0], output)
			return err
		}); err != nil {
			return err
		}
		return printBackupSummary(command, "wrote", summary)
	}
	return AddJSONFlag(command)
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
		return errors.Join(run(command, *nodePath, input), input.Close())
	}
	return AddJSONFlag(command)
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
	directory, err := nodedir.Open(nodePath)
	if err != nil {
		return err
	}
	summary, err := backup.Restore(command.Context(), directory, input)
	if err := errors.Join(err, directory.Close()); err != nil {
		return fmt.Errorf("restore %s: %w", input.Name(), err)
	}
	return printBackupSummary(command, "restored", summary)
}

func printBackupSummary(command *cobra.Command, action string, summary backup.Summary) error {
	return PrintReport(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "%s runtime=%s round=%d root=%s data_bytes=%d\n", action, summary.Runtime, summary.Round, summary.Root, summary.DataBytes)
	})
}
