package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events RUNTIME",
		Short: "Print a runtime's events as JSON Lines: verified, in order and without gaps",
		Long: "Each event has the \"cursor\" that resumes after it, on any node. The last cursor also goes to standard\n" +
			"error. A cursor of another network or runtime, or whose round no node holds any more, is an error.",
		Example: "  maren events claims\n  maren events claims --cursor now --follow\n  maren events claims --roles",
		Args:    RequireArguments(1),
	}
	start := command.Flags().String("cursor", "", "`cursor` to start from, or \"now\" (default: the oldest round that a node holds)")
	follow := command.Flags().BoolP("follow", "f", false, "wait for new events instead of stopping at the newest round")
	printsRoles := command.Flags().Bool("roles", false, "print the grants and revocations of roles instead of the application's events")
	startIdleTimeout := addIdleTimeoutFlag(command)
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		printer := &eventPrinter{command: command, runtime: arguments[0], output: bufio.NewWriter(command.OutOrStdout())}
		if command.Flags().Changed("cursor") && *start != "now" {
			if err := printer.cursor.UnmarshalText([]byte(*start)); err != nil {
				return err
			}
		}
		ctx, restartTimeout, cancel := startIdleTimeout()
		defer cancel()
		// The roles of an older round would hide events from a scoped account.
		networkClient.RaiseHighestRound(printer.runtime, getRecordedRound(command, printer.runtime))
		latest, err := networkClient.GetLatestCursor(ctx, printer.runtime)
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		printer.startAt(latest.Round - 1)
		if *start == "now" {
			printer.cursor = client.Cursor{Round: printer.lastRound + 1, Stream: latest.Stream}
		}
		followEvents := networkClient.FollowEvents
		if *printsRoles {
			followEvents = networkClient.FollowRoleEvents
		}
		err = followEvents(ctx, key, printer.runtime, printer.cursor, func(batch *client.EventBatch) error {
			restartTimeout()
			if err := printer.printBatch(batch); err != nil {
				return err
			}
			if !*follow && printer.isComplete(batch) {
				return errEventsComplete
			}
			return nil
		})
		if printer.batchCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "resume with --cursor %s\n", printer.cursor)
		}
		if errors.Is(err, errEventsComplete) || *follow && command.Context().Err() != nil {
			return nil
		}
		return errors.Join(context.Cause(ctx), err)
	})
	return AddJSONFlag(command)
}

var errEventsComplete = errors.New("all events are printed")

type eventPrinter struct {
	command    *cobra.Command
	runtime    string
	output     *bufio.Writer
	cursor     client.Cursor
	batchCount int
	// lastRound is proved to be fresh, and no lower than any that this home has verified.
	lastRound uint64
	// statedRound is the newest round of the first node that answered. It is not proved.
	statedRound   uint64
	recordedRound uint64
}

func (p *eventPrinter) startAt(freshRound uint64) {
	p.recordedRound = getRecordedRound(p.command, p.runtime)
	p.recordRound(freshRound)
	p.lastRound = p.recordedRound
}

func (p *eventPrinter) recordRound(round uint64) {
	if round > p.recordedRound {
		recordRound(p.command, p.runtime, round)
		p.recordedRound = round
	}
}

func (p *eventPrinter) printBatch(batch *client.EventBatch) error {
	if p.batchCount == 0 {
		p.statedRound = batch.NodeRound
	}
	if p.cursor.Round == 0 && batch.Start.Round > 1 {
		fmt.Fprintf(p.command.ErrOrStderr(), "maren: the nodes have pruned the events before round=%d\n", batch.Start.Round)
	}
	// The round is recorded first, so that a read which reacts to an event is no older than it.
	if len(batch.Events) > 0 {
		p.recordRound(batch.Events[len(batch.Events)-1].Round)
	}
	if err := encodeEach(newJSONEncoder(p.output), batch.Events); err != nil {
		return err
	}
	if err := p.output.Flush(); err != nil {
		return err
	}
	p.cursor = batch.Cursor
	p.batchCount++
	return nil
}

func (p *eventPrinter) isComplete(batch *client.EventBatch) bool {
	return p.cursor.Round > p.lastRound && (p.cursor.Round > p.statedRound || batch.CaughtUp)
}
