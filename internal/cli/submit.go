package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/frontend/bulk"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a JSON Lines file of transactions; safe to run again after an interruption",
		Long: `Each line has "method" and "args", and optionally "runtime", "target", "idempotency_key" and "key_time".
Each runtime executes its lines in their order. One verified result for each line goes to standard output.
The state directory records what was sent, so a second run repeats nothing. Any other file that repeats a
submitted line without a key needs --resume or --new.

Exit status: 0 all succeeded, 1 refused or nothing submitted, 2 all finalized but some with an error code,
3 incomplete: run the command again.`,
		Example: "  maren submit deposits.jsonl --runtime claims > results.jsonl",
		Args:    RequireArguments(1),
	}
	config := bulk.Config{Warn: func(message string) { command.PrintErrln("maren: warning:", message) }}
	flags := command.Flags()
	flags.StringVar(&config.Runtime, "runtime", "", "`name` of the runtime for lines without one")
	flags.IntVar(&config.Concurrency, "concurrency", 8192, "`count` of transactions in flight")
	flags.BoolVar(&config.IsUnordered, "unordered", false, "let the lines execute in any order")
	flags.DurationVar(&config.CallTimeout, TimeoutFlagName, 2*client.DefaultTransactionLifetime, "how long to wait for each line")
	flags.StringVar(&config.StateDirectory, "state", "", "`directory` that records what was sent (default FILE.state)")
	resume := flags.Bool("resume", false, "continue the earlier run of an edited or renamed file: its executed lines are not repeated")
	startNew := flags.Bool("new", false, "start a new run: lines that equal those of an earlier run execute again")
	command.MarkFlagsMutuallyExclusive("resume", "new")
	runWithClient(command, func(_ []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		opened, err := OpenHome(command)
		if err != nil {
			return err
		}
		config.Client = networkClient
		config.Key = key
		config.IndexDirectory = opened.GetSubmissionIndexPath()
		if *resume {
			config.Mode = bulk.Resume
		} else if *startNew {
			config.Mode = bulk.StartNew
		}
		return submitFile(command, opened, config)
	})
	runCommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if config.Concurrency < 1 || config.Concurrency > protocol.MaxSessionRequests {
			return fmt.Errorf("--concurrency=%d is outside [1, %d]", config.Concurrency, protocol.MaxSessionRequests)
		}
		// An unset shell variable must not select another directory.
		if flags.Changed("state") && config.StateDirectory == "" {
			return errors.New("--state is empty")
		}
		config.Path = arguments[0]
		return classifySubmitFailure(runCommand(command, arguments), config)
	}
	command.ValidArgsFunction = nil
	return AddJSONFlag(command)
}

// classifySubmitFailure gives an exit status to an error that ended the command before it sent anything.
func classifySubmitFailure(err error, config bulk.Config) error {
	if _, hasStatus := errors.AsType[*exitError](err); err == nil || hasStatus {
		return err
	}
	hasEarlierRun := config.MayContinueRun()
	if failure, found := errors.AsType[*bulk.OpenError](err); found {
		hasEarlierRun = failure.HasEarlierRun
	}
	if !hasEarlierRun {
		return err
	}
	return WithExitStatus(fmt.Errorf("%w\nthis command sent nothing, but another one may have executed lines of the file", err), statusUnknownOutcome)
}

func submitFile(command *cobra.Command, opened *home.Home, config bulk.Config) error {
	run, err := bulk.Open(command.Context(), config)
	if err != nil {
		return err
	}
	reporter := &bulkReporter{
		command: command, home: opened, mode: config.Mode, highestRounds: map[string]uint64{},
		progress: newProgressBar(command.ErrOrStderr(), "lines", run.CountCalls()),
	}
	err = run.SubmitCalls(command.Context(), reporter.reportResult)
	return reporter.reportSummary(errors.Join(err, run.Close()))
}

type bulkReporter struct {
	mode                                       bulk.Mode
	command                                    *cobra.Command
	home                                       *home.Home
	progress                                   *progressBar
	rejectedCount, replayedCount, unknownCount int
	highestRounds                              map[string]uint64
	hasUnrecordedRound                         bool
}

func (r *bulkReporter) reportResult(result bulk.Result) error {
	defer r.progress.setCount(r.progress.count + 1)
	if result.Unknown != "" {
		r.unknownCount++
	}
	if result.Error != "" {
		r.rejectedCount++
	}
	if result.Outcome == nil {
		return printJSON(r.command, result)
	}
	if result.Replayed {
		r.replayedCount++
	}
	// A read that reacts to the printed result must be at least as new.
	if result.Round > r.highestRounds[result.Runtime] {
		r.highestRounds[result.Runtime] = result.Round
		if r.home.RecordRound(result.Runtime, result.Round) != nil {
			r.hasUnrecordedRound = true
		}
	}
	return printJSON(r.command, result)
}

func (r *bulkReporter) reportSummary(err error) error {
	r.progress.drawFinalLine()
	if r.hasUnrecordedRound {
		for runtime, round := range r.highestRounds {
			recordRound(r.command, runtime, round)
		}
	}
	fmt.Fprintf(r.command.ErrOrStderr(), "%d succeeded, %d rejected; %d of these were sent by an earlier run\n",
		r.progress.count-r.rejectedCount-r.unknownCount, r.rejectedCount, r.replayedCount)
	switch {
	case client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_RETIRED):
		return WithExitStatus(fmt.Errorf("%w\nno further line can execute in that runtime", err), statusUnknownOutcome)
	case errors.Is(err, bulk.ErrFileChanged):
		return WithExitStatus(fmt.Errorf("%w\nonly lines of the checked content were sent; to finish, submit that content or a corrected "+
			"version of it with --resume", err), statusUnknownOutcome)
	case err != nil && r.mode == bulk.StartNew:
		return WithExitStatus(fmt.Errorf("%w\nrun the command again without --new to finish; no line will execute twice", err), statusUnknownOutcome)
	case err != nil:
		return WithExitStatus(fmt.Errorf("%w\nrun the same command again to finish; no line will execute twice", err), statusUnknownOutcome)
	case r.unknownCount > 0:
		return WithExitStatus(fmt.Errorf("%d lines have an unknown outcome because they were sent too long ago; check their effect in the state", r.unknownCount), statusUnknownOutcome)
	case r.rejectedCount > 0:
		return WithExitStatus(fmt.Errorf("%d lines are finalized with an error code", r.rejectedCount), statusRejected)
	}
	return nil
}
