package testcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/faulttest"
	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/report"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/probe"
)

type faultTestResult struct {
	Injections []faulttest.Injection `json:"injections"`
	Report     *report.Report        `json:"report"`
	Check      *checker.Result       `json:"check"`
	Probe      *probe.Result         `json:"probe"`
}

func (r *faultTestResult) writeText(output io.Writer) {
	for _, injection := range r.Injections {
		fmt.Fprintf(output, "start=%.1fs fault=%s nodes=%v recovery=%.1fs convicted=%v epochs=%d\n",
			injection.StartSeconds, injection.Fault, injection.Nodes, injection.RecoverySeconds, injection.Convicted, injection.EpochCount)
	}
	fmt.Fprintf(output, "\n%s\n%s\n%s\n", r.Report, r.Probe, r.Check)
}

func newFaultTestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault-test",
		Short: "Start a temporary network, inject faults under load and check every answer",
		Example: `  maren fault-test --seed 7 --duration 2m
  maren fault-test --committee 7+5 --fault kill:proposer --fault pause:validator:2`,
		Args: cobra.NoArgs,
	}
	runWithNetwork, writePlot, schedule := addLoadNetworkFlags(command), addPlotFlag(command), faulttest.Schedule{}
	command.Flags().Func("fault", "inject `KIND:TARGET[:COUNT]` instead of random faults; repeat it for a sequence", func(text string) error {
		parsed, err := faulttest.ParseFault(text)
		schedule.Faults = append(schedule.Faults, parsed)
		return err
	})
	command.Flags().DurationVar(&schedule.FaultDuration, "fault-duration", 4*time.Second, "duration of each fault")
	command.Flags().DurationVar(&schedule.Interval, "fault-interval", 2*time.Second, "time from a recovery to the next fault")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithNetwork(func(network loadNetwork) error {
			result, err := runFaultTest(command, network, schedule)
			if err != nil {
				return err
			}
			return errors.Join(writePlot(result.Report), cli.PrintReport(command, result, result.writeText),
				requireFinalizedAndCorrect(result.Check), result.Probe.CheckHonestNodes(nil))
		})
	}
	return cli.AddJSONFlag(command)
}

func runFaultTest(command *cobra.Command, network loadNetwork, schedule faulttest.Schedule) (_ *faultTestResult, err error) {
	result, readFaults := &faultTestResult{}, &faulttest.ReadFaults{}
	schedule.Seed, schedule.Duration = network.workload.Seed, network.workload.Duration
	network.options.PermanentKeyShare = 0.5
	ctx, cancel := context.WithCancel(command.Context())
	probeCtx, endProbe := context.WithCancel(ctx)
	defer endProbe()
	var injector, prober errgroup.Group
	// After a failed load, no node may start while the network stops.
	defer func() { cancel(); _, _ = injector.Wait(), prober.Wait() }()
	network.options.ObservePhase = func(phase trace.Phase) error {
		if phase != trace.PhaseTimed {
			return injector.Wait()
		}
		prober.Go(func() (err error) {
			result.Probe, err = probe.Run(probeCtx, network.Home, readFaults.ExplainsAnswer)
			return err
		})
		injector.Go(func() (err error) {
			result.Injections, err = faulttest.Run(ctx, network.Network, schedule, readFaults, cli.NewLogger(command))
			return err
		})
		return nil
	}
	if result.Report, err = runLoad(command, network.Home, network.options); err != nil {
		return nil, err
	}
	endProbe()
	result.Check, err = network.checkHistory()
	return result, errors.Join(err, prober.Wait())
}
