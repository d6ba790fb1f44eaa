package testcli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/messageload"
)

func newMessageLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "message-load",
		Short:   "Bill dispensings from one runtime to another at a fixed rate, and check every call and reply",
		Example: "  maren message-load --rate 5000 --duration 1m --home net/client",
		Args:    cobra.NoArgs,
	}
	var options messageload.Options
	flags := command.Flags()
	flags.StringVar(&options.Source, "source", "pharmacy", "a `runtime` with the application pharmacy")
	flags.StringVar(&options.Destination, "destination", "claims", "a `runtime` with the application claims")
	flags.IntVar(&options.Rate, "rate", 100, "messages a second")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "how long to send")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 2*time.Minute, "how long to wait for the setup, and for the last reply")
	command.RunE = func(command *cobra.Command, _ []string) error {
		opened, err := cli.OpenHome(command)
		if err != nil {
			return err
		}
		report, err := messageload.Run(command.Context(), opened, options)
		if err != nil {
			return err
		}
		if err := cli.PrintReport(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "transactions\t%d sent, %d rejected, %d unknown\nsend\t%s\ncall\t%s\nreply\t%s\n",
				report.SentCount, report.RejectedCount, report.UnknownCount, report.Send, report.Call, report.Reply)
		}); err != nil || len(report.Violations) == 0 {
			return err
		}
		return errors.New("the history violates a promise:\n" + strings.Join(report.Violations, "\n"))
	}
	return cli.AddJSONFlag(command)
}
