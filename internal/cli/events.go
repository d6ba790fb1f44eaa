package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events RUNTIME",
		Short: "Print a runtime's events as JSON Lines: verified, in order and without gaps",
		Long: "Each event has the \"cursor\" that resumes after it, on any node. The last cursor also goes to standard\n" +
			"error. A cursor whose round no node holds any more is an error.",
		Example: "  maren events claims\n  maren events claims --cursor now --follow",
		Args:    RequireArguments(1),
	}
	start := command.Flags().String("cursor", "1.0.0", "`cursor` to start from, or \"now\"")
	follow := command.Flags().BoolP("follow", "f", false, "wait for new events instead of stopping at the newest round")
	startIdleTimeout := addIdleTimeoutFlag(command)
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		var cursor client.Cursor
		if err := cursor.UnmarshalText([]byte(*start)); err != nil && *start != "now" {
			return err
		}
		ctx, restartTimeout, cancel := startIdleTimeout()
		defer cancel()
		runtime, output := arguments[0], bufio.NewWriter(command.OutOrStdout())
		latest, err := networkClient.GetLatestCursor(ctx, runtime)
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if latest.Round = max(latest.Round, getRecordedRound(command, runtime)+1); *start == "now" {
			cursor = latest
		}
		err = networkClient.FollowEvents(ctx, key, runtime, cursor, func(batch *client.EventBatch) error {
			restartTimeout()
			if err := errors.Join(encodeEach(newJSONEncoder(output), batch.Events), output.Flush()); err != nil {
				return err
			}
			if cursor = batch.Cursor; !*follow && cursor.Round >= latest.Round {
				return io.EOF
			}
			return nil
		})
		fmt.Fprintf(command.ErrOrStderr(), "resume with --cursor %s\n", cursor)
		if err == io.EOF || *follow && command.Context().Err() != nil { //nolint:errorlint // A wrapped io.EOF is a network failure.
			return nil
		}
		return errors.Join(context.Cause(ctx), err)
	})
	return AddJSONFlag(command)
}
