package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

const maxExportAttempts = 5

type exportReport struct {
	Round      uint64 `json:"round"`
	Root       string `json:"root"`
	EntryCount int    `json:"entry_count"`
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export RUNTIME [PREFIX] --output FILE",
		Short: "Write all entries under a prefix, from one round and with every proof checked",
		Long: "Writes JSON Lines with \"key\" and \"value\", and prints the round and its root. The file appears only\n" +
			"when it is complete. If both serving nodes fail, the export starts again on others.",
		Example: "  maren export claims claim/clinic/ --output claims.jsonl",
		Args:    cobra.RangeArgs(1, 2),
	}
	outputPath, startIdleTimeout := addOutputFlag(command), addIdleTimeoutFlag(command)
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		prefix := protocol.ParseKey(strings.Join(arguments[1:], ""))
		query := client.PrefixQuery{Runtime: arguments[0], Prefix: prefix, MinRound: getRecordedRound(command, arguments[0])}
		ctx, restartTimeout, cancel := startIdleTimeout()
		defer cancel()
		progress := newProgressBar(command.ErrOrStderr(), "entries", 0)
		for attempt := 1; ; attempt++ {
			var report exportReport
			err := writeJSONLines(*outputPath, func(encoder *json.Encoder) error {
				return networkClient.ScanPrefix(ctx, key, query, func(page *client.Page) error {
					restartTimeout()
					report = exportReport{Round: page.Round, Root: page.StateRoot.String(), EntryCount: report.EntryCount + len(page.Entries)}
					progress.setCount(report.EntryCount)
					return encodeEach(encoder, page.Entries)
				})
			})
			if err == nil {
				progress.drawFinalLine()
				recordRound(command, query.Runtime, report.Round)
				return printJSON(command, report)
			}
			if !errors.Is(err, client.ErrScanInterrupted) || attempt == maxExportAttempts || ctx.Err() != nil {
				return errors.Join(context.Cause(ctx), err)
			}
			fmt.Fprintf(command.ErrOrStderr(), "maren: starting again: %v\n", err)
		}
	})
	return AddJSONFlag(command)
}

// writeJSONLines replaces the file at path only if write succeeds.
func writeJSONLines(path string, write func(*json.Encoder) error) error {
	return configfile.WriteStream(path, configfile.SecretMode, func(output io.Writer) error {
		buffered := bufio.NewWriter(output)
		if err := write(newJSONEncoder(buffered)); err != nil {
			return err
		}
		return buffered.Flush()
	})
}

func encodeEach[Value any](encoder *json.Encoder, values []Value) error {
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return nil
}
