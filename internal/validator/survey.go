package validator

import (
	"context"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
)

const surveyInterval = 100 * time.Millisecond

// surveyNetwork returns a finalized height that no reachable validator has exceeded. The validator
// must not sign at or below it: CometBFT votes on old heights while it catches up, which after a
// rollback of the disk would contradict its earlier votes.
//
// It waits for the start time, and then for answers from more than two thirds of the validators,
// without whom no block is possible anyway, or for proof that the chain has gone on without it.
func (v *validator) surveyNetwork(ctx context.Context) (height uint64, err error) {
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return 0, err
	}
	defer client.Close()
	own, report := v.consensus.machine.GetState(), rate.Sometimes{Interval: 10 * time.Second}
	for delay := time.Until(time.UnixMilli(v.directory.Genesis.TimeUnixMs)); ; delay = surveyInterval {
		if wait.Sleep(ctx, delay) != nil {
			return 0, context.Cause(ctx)
		}
		responders, height := client.SurveyValidators(ctx)
		responders = slices.DeleteFunc(responders, func(name string) bool {
			keys := v.registry.getRegistry().Nodes[name].GetRegistration().GetValidator()
			return name == v.name || keys == nil || !own.Validators.HasAddress(ed25519.PubKey(keys.ConsensusKey).Address())
		})
		if 3*(len(responders)+1) > 2*own.Validators.Size() || height > uint64(own.LastBlockHeight)+1 {
			return height, nil
		}
		report.Do(func() {
			v.logger.Info("waiting for validators", "reachable_count", len(responders)+1, "validator_count", own.Validators.Size())
		})
	}
}
