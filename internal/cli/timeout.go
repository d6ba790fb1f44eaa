package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// TimeoutFlagName is the name of the flag that AddTimeoutFlag adds.
const TimeoutFlagName = "timeout"

const idleTimeoutUsage = "how long to wait without progress"

// AddTimeoutFlag adds --timeout, after which the context of the command's RunE ends.
func AddTimeoutFlag(command *cobra.Command, defaultTimeout time.Duration) *cobra.Command {
	timeout, run := command.Flags().Duration(TimeoutFlagName, defaultTimeout, "how long to wait"), command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := ApplyTimeout(command.Context(), *timeout)
		defer cancel()
		command.SetContext(ctx)
		return run(command, arguments)
	}
	return command
}

// ApplyTimeout returns a context whose cause of cancellation names --timeout.
func ApplyTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--%s=%s: %w", TimeoutFlagName, timeout, context.DeadlineExceeded))
}

// addIdleTimeoutFlag adds --timeout to a command that may run for any time while it makes progress.
func addIdleTimeoutFlag(command *cobra.Command) func() (ctx context.Context, restartTimeout, cancel func()) {
	timeout := command.Flags().Duration(TimeoutFlagName, 2*time.Minute, idleTimeoutUsage)
	return func() (context.Context, func(), func()) {
		ctx, timer, cancel := startIdleTimer(command.Context(), *timeout)
		return ctx, func() { timer.Reset(*timeout) }, cancel
	}
}

// startIdleTimer returns a context that ends when the timer fires.
func startIdleTimer(ctx context.Context, timeout time.Duration) (context.Context, *time.Timer, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress within --%s=%s", TimeoutFlagName, timeout)) })
	return ctx, timer, func() { timer.Stop(); cancel(nil) }
}
