package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/logqueue"
)

const jsonFlagName = "json"

// AddJSONFlag gives a reporting command the flag that PrintReport reads.
func AddJSONFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(jsonFlagName, false, "print the result as JSON")
	return command
}

// PrintReport prints report as JSON under --json, and otherwise calls writeText, whose
// tab-separated columns it aligns.
func PrintReport(command *cobra.Command, report any, writeText func(output io.Writer)) error {
	if asJSON, _ := command.Flags().GetBool(jsonFlagName); asJSON {
		return printJSON(command, report)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printJSON prints value on one line.
func printJSON(command *cobra.Command, value any) error {
	return newJSONEncoder(command.OutOrStdout()).Encode(value)
}

func newJSONEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}

// NewLogger returns a logger that writes to standard error, and never waits for it.
func NewLogger(command *cobra.Command) *slog.Logger {
	queue := queueErrorOutput(command)
	logger := slog.New(slog.NewTextHandler(queue, nil))
	queue.ReportDropsTo(logger)
	return logger
}

// queueErrorOutput also redirects the final error message, which must follow the log and must not delay the exit.
func queueErrorOutput(command *cobra.Command) *logqueue.Queue {
	command.Root().SetErr(logqueue.Stderr)
	return logqueue.Stderr
}

func printLines(command *cobra.Command, lines ...string) {
	for _, line := range lines {
		fmt.Fprintln(command.OutOrStdout(), line)
	}
}
