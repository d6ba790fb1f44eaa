package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/timeline"
)

const maxConcurrentTimelineLoads = 8

func newNodeStagesCommand() *cobra.Command {
	var options timeline.ReportOptions
	var since string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "stages SOURCE...",
		Short: "Show the stage times of recent rounds and blocks, and explain the slowest windows",
		Long: "Merge the timelines of several nodes, and show each stage's times and each runtime's slowest windows.\n" +
			"A SOURCE is a node's debug_address, or a file saved from its " + timeline.URLPath + ".",
		Example: "  maren node stages 127.0.0.1:11002 validator.json --runtime claims --since 5m",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, sources []string) (err error) {
			if options.WindowDuration < time.Second {
				return fmt.Errorf("--window=%s must be at least 1s", options.WindowDuration)
			}
			if options.WindowCount < 0 {
				return fmt.Errorf("--slowest=%d must not be negative", options.WindowCount)
			}
			if options.Since, err = parseSinceFlag(since); err != nil {
				return err
			}
			merged, err := mergeTimelines(command, sources, timeout)
			if err != nil {
				return err
			}
			report, err := merged.BuildReport(options)
			if err != nil {
				return err
			}
			return PrintReport(command, report, func(output io.Writer) { writeStageReport(output, report) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Runtime, "runtime", "", "`name` of the only runtime to show")
	flags.StringVar(&since, "since", "", "omit what ended before this RFC 3339 `time`, or a duration ago such as 5m")
	flags.DurationVar(&options.WindowDuration, "window", 10*time.Second, "length of a window")
	flags.IntVar(&options.WindowCount, "slowest", 3, "`number` of windows to explain for each runtime")
	flags.DurationVar(&timeout, TimeoutFlagName, 10*time.Second, "how long to wait for each node")
	return AddJSONFlag(command)
}

func parseSinceFlag(value string) (timeline.Timestamp, error) {
	if value == "" {
		return 0, nil
	}
	if age, err := time.ParseDuration(value); err == nil && age > 0 {
		return timeline.NewTimestamp(time.Now().Add(-age)), nil
	}
	instant, err := time.Parse(time.RFC3339, value)
	if err != nil {
		return 0, fmt.Errorf("--since=%q must be a positive duration such as 5m, or an RFC 3339 time", value)
	}
	return timeline.NewTimestamp(instant), nil
}

// mergeTimelines only warns of an unreachable node, whose failure may be what the report is to explain.
func mergeTimelines(command *cobra.Command, sources []string, timeout time.Duration) (*timeline.Merged, error) {
	merged := timeline.NewMerged()
	var loadedCount int
	var mutex sync.Mutex
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentTimelineLoads)
	for _, source := range sources {
		loads.Go(func() error {
			ctx, cancel := ApplyTimeout(command.Context(), timeout)
			defer cancel()
			snapshot, err := timeline.LoadSnapshot(ctx, source)
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, timeline.ErrUnreachable) {
				fmt.Fprintf(command.ErrOrStderr(), "warning: source=%s is omitted: %v\n", source, err)
				return nil
			}
			if err != nil {
				return fmt.Errorf("source=%s: %w", source, err)
			}
			loadedCount++
			return merged.AddSnapshot(snapshot)
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	if loadedCount == 0 {
		return nil, errors.New("no source is reachable")
	}
	return merged, command.Context().Err()
}

func writeStageReport(output io.Writer, report *timeline.Report) {
	if len(report.Blocks) == 0 {
		fmt.Fprintln(output, "Blocks: none in these sources")
	} else {
		fmt.Fprintln(output, "Blocks")
		writeStageSummaries(output, report.Blocks)
	}
	for _, runtime := range report.Runtimes {
		fmt.Fprintf(output, "\nRuntime %s: %d transactions in %d rounds, %d rounds without their proposer's record\n",
			runtime.Runtime, runtime.TransactionCount, runtime.RoundCount, runtime.IncompleteRoundCount)
		if len(runtime.Stages) > 0 {
			writeStageSummaries(output, runtime.Stages)
		}
		if len(runtime.Windows) > 0 {
			writeSlowestWindows(output, runtime.Windows)
		}
	}
}

func writeStageSummaries(output io.Writer, summaries []timeline.StageSummary) {
	fmt.Fprintln(output, "STAGE\tSAMPLES\tMEAN MS\tP99 MS\tMAX MS")
	for _, summary := range summaries {
		fmt.Fprintf(output, "%s\t%d\t%.1f\t%.1f\t%.1f\n",
			summary.Stage, summary.SampleCount, summary.MeanMs, summary.P99Ms, summary.MaxMs)
	}
}

func writeSlowestWindows(output io.Writer, windows []timeline.Window) {
	fmt.Fprintln(output, "\nWINDOW (UTC)\tMAX MS\tROUND\tPROPOSER\tLONGEST STAGE\tSTAGE MS\tEVENTS")
	for _, window := range windows {
		explanation := cmp.Or(strings.Join(window.Events, ", "), "none")
		if window.Detail != "" {
			explanation += "; " + window.Detail
		}
		fmt.Fprintf(output, "%s\t%.0f\t%d\t%s\t%s\t%.0f\t%s\n", window.StartTime.Format(time.TimeOnly), window.LatencyMs,
			window.Round, cmp.Or(window.Proposer, "unknown"), window.Stage, window.StagesMs[window.Stage], explanation)
	}
}
