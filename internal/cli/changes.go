package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

var errChangesComplete = errors.New("all changes are printed")

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes RUNTIME",
		Short: "Print a snapshot of a runtime's rows and then every change, verified, as JSON Lines",
		Long: "A line of the type \"row\" is part of the snapshot, and one of the type \"put\" or \"delete\" is a change. A line of\n" +
			"the type \"cursor\" commits the lines before it, and --cursor resumes there on any node. If it has\n" +
			"\"complete\": true, the rows equal the state after its round. A scoped role gets the rows of its scopes.",
		Example: "  maren changes claims\n  maren changes claims --cursor \"$(cat cursor.txt)\" --follow",
		Args:    RequireArguments(1),
	}
	start := command.Flags().String("cursor", "", "`cursor` to resume from (default: start with a snapshot)")
	afterRound := command.Flags().Uint64("after-round", 0, "print no snapshot, and start with the changes after this `round`")
	follow := command.Flags().BoolP("follow", "f", false, "wait for new changes instead of stopping at the newest round")
	command.MarkFlagsMutuallyExclusive("cursor", "after-round")
	startIdleTimeout := addIdleTimeoutFlag(command)
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		runtime := arguments[0]
		var cursor client.ChangeCursor
		if err := cursor.UnmarshalText([]byte(*start)); err != nil {
			return err
		}
		if command.Flags().Changed("cursor") && cursor == (client.ChangeCursor{}) {
			return errors.New("--cursor is empty; omit it to start with a snapshot")
		}
		if command.Flags().Changed("after-round") {
			cursor = networkClient.GetChangeCursor(runtime, *afterRound)
		}
		ctx, restartTimeout, cancel := startIdleTimeout()
		defer cancel()
		recordedRound := getRecordedRound(command, runtime)
		networkClient.RaiseHighestRound(runtime, recordedRound)
		output := bufio.NewWriterSize(command.OutOrStdout(), entryBufferBytes)
		err := networkClient.FollowChanges(ctx, key, runtime, cursor, func(batch *client.ChangeBatch) error {
			if batch.Cursor.IsScoped() && !cursor.IsScoped() {
				fmt.Fprintln(command.ErrOrStderr(), "maren: the stream has only the keys that the account's roles cover, and no row that it may read by value")
			}
			// The round is recorded first, so that a read which reacts to a change is no older than it.
			if batch.Cursor.Round > recordedRound {
				recordedRound = batch.Cursor.Round
				recordRound(command, runtime, recordedRound)
			}
			if err := writeChangeSets(output, batch.Sets); err != nil {
				return err
			}
			restartTimeout()
			if cursor = batch.Cursor; batch.CaughtUp && !*follow {
				return errChangesComplete
			}
			return nil
		})
		if cursor != (client.ChangeCursor{}) && !errors.Is(err, client.ErrCursorExpired) && !errors.Is(err, client.ErrInvalidCursor) {
			fmt.Fprintf(command.ErrOrStderr(), "resume with --cursor %s\n", cursor)
		}
		if errors.Is(err, errChangesComplete) || *follow && command.Context().Err() != nil {
			return nil
		}
		return errors.Join(context.Cause(ctx), err)
	})
	return AddJSONFlag(command)
}

// writeChangeSets writes a cursor after each set with changes, and after the last one.
func writeChangeSets(output *bufio.Writer, sets []client.ChangeSet) error {
	for index, set := range sets {
		position := fmt.Sprintf(`"round":%d,"time":%q`, set.Round, set.Time.Format(time.RFC3339Nano))
		for _, change := range set.Changes {
			lineType := "put"
			if set.IsSnapshot {
				lineType = "row"
			} else if change.Deleted {
				lineType = "delete"
			}
			line := append(append(append(output.AvailableBuffer(), `{"type":"`...), lineType...), `",`...)
			line = append(line, position...)
			objectStart := len(line)
			line = change.AppendJSON(line)
			// The change's fields continue the line's object.
			line[objectStart] = ','
			if _, err := output.Write(append(line, '\n')); err != nil {
				return err
			}
		}
		if len(set.Changes) > 0 || index == len(sets)-1 {
			// Flush returns any error.
			fmt.Fprintf(output, `{"type":"cursor",%s,"cursor":"%s","complete":%t}`+"\n", position, set.Cursor, set.Cursor.IsComplete())
		}
	}
	return output.Flush()
}
