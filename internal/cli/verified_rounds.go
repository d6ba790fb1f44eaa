package cli

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/wait"
)

// verifiedRoundInterval bounds what the home forgets of a command that is killed.
const verifiedRoundInterval = time.Second

// shareVerifiedRounds makes networkClient refuse a chain that contradicts the home's verified rounds. It
// records the client's own rounds until the caller calls stop.
func shareVerifiedRounds(command *cobra.Command, opened *home.Home, networkClient *client.Client) (stop func(), err error) {
	rounds, err := opened.ListVerifiedRounds()
	if err != nil {
		return nil, err
	}
	for runtime, round := range rounds {
		networkClient.AddVerifiedRound(runtime, round)
	}
	recordRounds := func() (err error) {
		for runtime, round := range networkClient.ListVerifiedRounds() {
			err = errors.Join(err, opened.RecordVerifiedRound(runtime, round))
		}
		return err
	}
	var recorder sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	recorder.Go(func() {
		for wait.Sleep(ctx, verifiedRoundInterval) == nil {
			_ = recordRounds() // stop repeats this, and reports a failure.
		}
	})
	return func() {
		cancel()
		recorder.Wait()
		// The result is valid, and a home may be read-only.
		if err := recordRounds(); err != nil {
			command.PrintErrf("maren: warning: later commands cannot compare their chain with this one's: %v\n", err)
		}
	}, nil
}
