package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/bulk"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/protocol"
)

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a JSON Lines file of transactions; safe to run again after an interruption",
		Long: `Each line has "method" and "args", and optionally "runtime", "target" and "idempotency_key". One verified
result for each line goes to standard output, in line order. Lines execute in any order unless
--concurrency is 1. The state directory records what was sent, so a second run repeats nothing.

Exit status: 0 all succeeded, 1 nothing submitted, 2 all finalized but some with an error code,
3 incomplete: run the same command again.`,
		Example: "  maren submit deposits.jsonl --runtime claims > results.jsonl",
		Args:    RequireArguments(1),
	}
	var file bulk.File
	var options bulk.Options
	flags := command.Flags()
	flags.StringVar(&file.Runtime, "runtime", "", "`name` of the runtime for lines without one")
	flags.IntVar(&options.Concurrency, "concurrency", 8192, "`count` of transactions in flight")
	flags.DurationVar(&options.CallTimeout, TimeoutFlagName, 2*client.DefaultTransactionLifetime, "how long to wait for each line")
	stateDirectory := flags.String("state", "", "`directory` that records what was sent (default FILE.state)")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		if options.Concurrency < 1 || options.Concurrency > protocol.MaxSessionRequests {
			return fmt.Errorf("--concurrency=%d is outside [1, %d]", options.Concurrency, protocol.MaxSessionRequests)
		}
		file.Path = arguments[0]
		callCount, err := file.CountCalls(func(runtime string) error {
			ctx, cancel := ApplyTimeout(command.Context(), options.CallTimeout)
			defer cancel()
			_, err := networkClient.GetHighestRound(ctx, runtime)
			return err
		})
		if err != nil {
			return err
		}
		executor, err := idempotency.Open(cmp.Or(*stateDirectory, file.Path+".state"), networkClient, key)
		if err != nil {
			return err
		}
		reporter := &bulkReporter{command: command, progress: newProgressBar(command.ErrOrStderr(), "lines", callCount), highestRounds: map[string]uint64{}}
		return reporter.reportSummary(errors.Join(file.SubmitCalls(command.Context(), executor, options, reporter.reportResult), executor.Close()))
	})
	command.ValidArgsFunction = nil
	return AddJSONFlag(command)
}

type bulkReporter struct {
	command                                    *cobra.Command
	progress                                   *progressBar
	rejectedCount, replayedCount, unknownCount int
	highestRounds                              map[string]uint64
}

func (r *bulkReporter) reportResult(result bulk.Result) error {
	defer r.progress.setCount(r.progress.count + 1)
	if result.Outcome == nil {
		r.unknownCount++
		return printJSON(r.command, result)
	}
	if result.Error != "" {
		r.rejectedCount++
	}
	if result.Replayed {
		r.replayedCount++
	}
	r.highestRounds[result.Runtime] = max(r.highestRounds[result.Runtime], result.Round)
	return printJSON(r.command, result)
}

func (r *bulkReporter) reportSummary(err error) error {
	r.progress.drawFinalLine()
	for runtime, round := range r.highestRounds {
		recordRound(r.command, runtime, round)
	}
	fmt.Fprintf(r.command.ErrOrStderr(), "%d succeeded, %d rejected; %d of these were sent by an earlier run\n",
		r.progress.count-r.rejectedCount-r.unknownCount, r.rejectedCount, r.replayedCount)
	switch {
	case err != nil:
		return WithExitStatus(fmt.Errorf("%w\nrun the same command again to finish; no line will execute twice", err), statusUnknownOutcome)
	case r.unknownCount > 0:
		return WithExitStatus(fmt.Errorf("%d lines have an unknown outcome because their rounds are pruned; check their effect in the state", r.unknownCount), statusUnknownOutcome)
	case r.rejectedCount > 0:
		return WithExitStatus(fmt.Errorf("%d lines are finalized with an error code", r.rejectedCount), statusRejected)
	}
	return nil
}
