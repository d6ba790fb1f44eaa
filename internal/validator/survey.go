package validator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const surveyInterval = 100 * time.Millisecond

// surveyValidators shows the signer the highest block and its own latest precommit that a reachable
// validator has.
//
// It waits for the start time, and then for answers from more than two thirds of the validators,
// without whom no block is possible anyway, or for proof that the chain has gone on without it. Unless
// the others are making blocks, it also waits for the compute nodes: all validators may have old disks.
func (v *validator) surveyValidators(ctx context.Context, isComputeSurveyDone func() bool) error {
	startTime := time.Now()
	client := surveyClient{directory: v.directory}
	defer client.close()
	var discovery sync.WaitGroup
	defer discovery.Wait()
	discoveryCtx, endDiscovery := context.WithCancel(ctx)
	defer endDiscovery()
	discovery.Go(func() {
		for wait.Sleep(discoveryCtx, protocol.IdleBlockInterval) == nil {
			if _, err := v.fetchRegistry(discoveryCtx); err != nil {
				v.logger.Debug("registry not fetched", "error", err)
			}
		}
	})
	ownHeight := v.archive.blocks.GetHeight()
	consensusKeys, err := v.archive.blocks.LoadConsensusKeys(ownHeight + 1)
	if err != nil {
		return err
	}
	report := rate.Sometimes{Interval: 10 * time.Second}
	for err = v.waitForStartTime(ctx); err == nil; err = wait.Sleep(ctx, surveyInterval) {
		survey, err := client.fetchSurvey(ctx)
		if err != nil {
			return err
		}
		if err := v.signer.ObserveSurvey(survey.Latest, survey.Precommits); err != nil {
			return err
		}
		height := max(v.surveyedHeight.Load(), survey.Latest.GetHeader().GetHeight())
		v.surveyedHeight.Store(height)
		// The next block needs the set after the surveyed block. The registry has only that set's keys.
		if height == ownHeight+1 {
			if consensusKeys, err = v.archive.blocks.LoadConsensusKeys(height + 1); err != nil {
				return err
			}
		}
		reachableCount := v.countMembers(append(survey.Responders, v.name), consensusKeys)
		isComplete := 3*reachableCount > 2*len(consensusKeys) || height > ownHeight+1
		// A validator that must switch keys needs the registry before the others can reach it.
		if isComplete || 3*reachableCount > len(consensusKeys) {
			v.isSurveyed.Store(true)
		}
		if !isComplete {
			report.Do(func() {
				v.logger.Info("waiting for validators", "reachable_count", reachableCount, "validator_count", len(consensusKeys))
			})
		} else if isComputeSurveyDone() || height > ownHeight && verify.GetBlockTime(survey.Latest).After(startTime) {
			return nil
		}
	}
	return context.Cause(ctx)
}

// surveyClient follows the saved entry points, whose node keys authenticate the responders.
type surveyClient struct {
	directory   *nodedir.Directory
	entryPoints *pb.Genesis
	ledger      *ledgerclient.Client
}

func (c *surveyClient) fetchSurvey(ctx context.Context) (survey ledgerclient.Survey, err error) {
	if saved := c.directory.LoadEntryPoints(); !proto.Equal(saved, c.entryPoints) {
		c.close()
		c.entryPoints = saved
		if c.ledger, err = ledgerclient.New(saved, ledgerclient.Options{}); err != nil {
			return survey, err
		}
	}
	return c.ledger.SurveyValidators(ctx, c.directory.Keys.Consensus.Public()), nil
}

func (c *surveyClient) close() {
	if c.ledger != nil {
		c.ledger.Close()
	}
}

// waitForStartTime waits for the genesis time and for min_evidence_time_unix_s, since no report could reveal the
// rollback of an earlier block. It polls, because a timer would ignore a correction of the wall clock.
func (v *validator) waitForStartTime(ctx context.Context) error {
	minEvidenceTime := time.Unix(v.directory.Config.Validator.MinEvidenceTimeUnixSeconds, 0)
	report := rate.Sometimes{Interval: 10 * time.Second}
	for time.Now().UnixMilli() < max(v.directory.Genesis.TimeUnixMs, minEvidenceTime.UnixMilli()) {
		if remaining := time.Until(minEvidenceTime); remaining > 0 {
			report.Do(func() {
				v.logger.Warn("waiting for min_evidence_time_unix_s: correct the clock or the setting", "remaining", remaining)
			})
		}
		if err := wait.Sleep(ctx, surveyInterval); err != nil {
			return err
		}
	}
	return nil
}

// countMembers returns the number of consensusKeys that belong to the named nodes.
func (v *validator) countMembers(names []string, consensusKeys [][]byte) (count int) {
	nodes := v.registry.getRegistry().Nodes
	for _, key := range consensusKeys {
		hasKey := func(name string) bool {
			return bytes.Equal(nodes[name].GetRegistration().GetValidator().GetConsensusKey(), key)
		}
		if slices.ContainsFunc(names, hasKey) {
			count++
		}
	}
	return count
}

// surveyService is the part of LedgerService that a validator serves even during checkpoint sync.
// The validators that it syncs from may be waiting for its answer.
type surveyService struct {
	pb.UnimplementedLedgerServiceServer
	records archive
}

func (s surveyService) GetLatestBlock(_ context.Context, request *pb.GetLatestBlockRequest) (*pb.GetLatestBlockResponse, error) {
	var err error
	response := &pb.GetLatestBlockResponse{}
	if height := s.records.blocks.GetHeight(); height > 0 {
		if response.Block, err = s.records.blocks.LoadSignedBlock(height); err != nil {
			return nil, err
		}
	}
	if len(request.ConsensusKey) == protocol.PublicKeySize {
		response.LatestPrecommit, err = s.records.blocks.GetLatestPrecommit(protocol.PublicKey(request.ConsensusKey))
	}
	return response, err
}

func (s surveyService) GetValidatorSetChanges(_ context.Context, request *pb.GetValidatorSetChangesRequest) (*pb.GetValidatorSetChangesResponse, error) {
	changes, err := s.records.listValidatorSetChanges(request.MinHeight)
	return &pb.GetValidatorSetChangesResponse{Changes: changes}, err
}
