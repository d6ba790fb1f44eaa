package validator

import (
	"context"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const surveyInterval = 100 * time.Millisecond

// fetchHighestBlock returns the highest block that a reachable validator has, or nil, for signer.observeSurvey.
//
// It waits for the start time, and then for answers from more than two thirds of the validators,
// without whom no block is possible anyway, or for proof that the chain has gone on without it.
func (v *validator) fetchHighestBlock(ctx context.Context) (*pb.SignedBlock, error) {
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	own, report := v.consensus.machine.GetState(), rate.Sometimes{Interval: 10 * time.Second}
	for delay := time.Until(time.UnixMilli(v.directory.Genesis.TimeUnixMs)); ; delay = surveyInterval {
		if wait.Sleep(ctx, delay) != nil {
			return nil, context.Cause(ctx)
		}
		responders, latest := client.SurveyValidators(ctx)
		responders = slices.DeleteFunc(responders, func(name string) bool {
			keys := v.registry.getRegistry().Nodes[name].GetRegistration().GetValidator()
			return name == v.name || keys == nil || !own.Validators.HasAddress(ed25519.PubKey(keys.ConsensusKey).Address())
		})
		if 3*(len(responders)+1) > 2*own.Validators.Size() || latest.GetHeader().GetHeight() > uint64(own.LastBlockHeight)+1 {
			return latest, nil
		}
		report.Do(func() {
			v.logger.Info("waiting for validators", "reachable_count", len(responders)+1, "validator_count", own.Validators.Size())
		})
	}
}
