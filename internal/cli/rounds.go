package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// addMinRoundFlag returns a function that gives the higher of --min-round and the runtime's highest
// round that an earlier command has verified in this home.
func addMinRoundFlag(command *cobra.Command) (getMinRound func(runtime string) uint64) {
	minRound := command.Flags().Uint64("min-round", 0, "accept only the state after this `round` or a later one")
	return func(runtime string) uint64 { return max(*minRound, getRecordedRound(command, runtime)) }
}

func getRecordedRound(command *cobra.Command, runtime string) uint64 {
	opened, err := OpenHome(command)
	if err != nil {
		return 0
	}
	return opened.GetHighestRound(runtime)
}

// recordRound only warns on failure, since the result is valid and a home may be read-only.
func recordRound(command *cobra.Command, runtime string, round uint64) {
	opened, err := OpenHome(command)
	if err == nil {
		err = opened.RecordRound(runtime, round)
	}
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "maren: warning: later reads need --min-round=%d to be at least as new: %v\n", round, err)
	}
}
