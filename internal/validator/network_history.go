package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// historyRecords are the parts of a ledger state that all later states of its chain confirm, also after pruning.
type historyRecords struct {
	height uint64
	tips   map[string]*pb.RuntimeTip
	// beaconOutput is that of epoch. It is empty for epoch=0, and if the chain has not determined it.
	epoch        uint64
	beaconOutput []byte
}

// lostRoundError identifies a round of the validator that the network's chain contradicts.
type lostRoundError struct {
	error
	input *pb.RoundInput
}

func (e lostRoundError) Unwrap() error { return e.error }

// checkNetworkHistory returns nil unless the network's chain contradicts the validator's state, or the comparison
// fails. The others cannot compare the validator's latest block if an earlier release has pruned its height.
// At a conflict it halts the validator, and reports the lost round, if there is one.
func (v *validator) checkNetworkHistory(ctx context.Context) error {
	own, err := v.readHistoryRecords()
	if err != nil || own.height == 0 {
		return err
	}
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{AcceptsAnyNodeKey: true})
	if err != nil {
		return err
	}
	defer client.Close()
	network, block, err := fetchHistoryRecords(ctx, client, own.epoch)
	if err != nil {
		return err
	}
	err = v.compareHistoryRecords(ctx, client, own, network)
	// A block that would not count as a report only postpones the sync.
	if errors.Is(err, verify.ErrFork) && v.isTrustedBlock(client, block) {
		v.haltAtFork(err)
	}
	if lost, isLost := errors.AsType[lostRoundError](err); isLost {
		evidence, loadErr := v.archive.loadRoundEvidence(v.directory.Genesis, lost.input.Runtime, lost.input.Round)
		if loadErr != nil || evidence == nil {
			return errors.Join(err, loadErr)
		}
		v.sendEvidence(ctx, evidence)
	}
	return err
}

// isTrustedBlock applies the conditions for a reported block to one that client has verified.
func (v *validator) isTrustedBlock(client *ledgerclient.Client, block *pb.SignedBlock) bool {
	return v.archive.checkBlockEvidence(v.directory, client.LightClient().BuildBlockEvidence(block), nil) == nil
}

func (v *validator) readHistoryRecords() (historyRecords, error) {
	state := v.state.AcquireLatest()
	defer state.Release()
	summary := &pb.LedgerSummary{}
	if err := readRow(state, protocol.TableSummary.Key(""), summary); err != nil {
		return historyRecords{}, err
	}
	tips, err := readTips(state)
	return historyRecords{height: state.Number(), tips: tips, epoch: summary.Epoch, beaconOutput: summary.BeaconOutput}, err
}

// fetchHistoryRecords returns the records of the network's latest state, and the block that proves them.
func fetchHistoryRecords(ctx context.Context, client *ledgerclient.Client, epoch uint64) (historyRecords, *pb.SignedBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	resultKey, result := ledger.EncodeBeaconResultKey(epoch), &pb.BeaconResult{}
	rows, block, err := client.ReadRanges(ctx, protocol.NewPointRange(resultKey), protocol.TableTips.Range())
	if err != nil {
		return historyRecords{}, nil, err
	}
	if index := slices.IndexFunc(rows, func(row *pb.Row) bool { return bytes.Equal(row.Key, resultKey) }); index >= 0 {
		if err := proto.Unmarshal(rows[index].Value, result); err != nil {
			return historyRecords{}, nil, err
		}
	}
	tips, err := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	return historyRecords{height: block.Header.Height - 1, tips: tips, epoch: epoch, beaconOutput: result.Output}, block, err
}

func (v *validator) compareHistoryRecords(ctx context.Context, client *ledgerclient.Client, own, network historyRecords) error {
	if network.height < own.height {
		return fmt.Errorf("the network's state has height=%d, below the validator's height=%d", network.height, own.height)
	}
	if err := v.compareRounds(ctx, client, own, network); err != nil || bytes.Equal(own.beaconOutput, network.beaconOutput) {
		return err
	}
	return fmt.Errorf("%w: one has epoch=%d with beacon_output=%x, but the other has beacon_output=%x",
		verify.ErrFork, own.epoch, own.beaconOutput, network.beaconOutput)
}

// compareRounds waits until more than a third of the validators show no conflict, or all requests have ended.
// One answer is not enough, because its sender may hold the same lost rounds as this validator.
func (v *validator) compareRounds(ctx context.Context, client *ledgerclient.Client, own, network historyRecords) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources, err := v.fetchOtherValidators(ctx, client)
	if err != nil {
		return err
	}
	results := make(chan error, len(sources))
	for _, source := range sources {
		requests.Go(func() { results <- v.compareRoundsWithSource(ctx, client, source.Name, own, network) })
	}
	answerCount := 0
	for index := 0; index < len(sources) && 3*answerCount <= len(sources)+1; index++ {
		if err = <-results; errors.Is(err, verify.ErrFork) {
			return err
		} else if err == nil {
			answerCount++
		}
	}
	if answerCount == 0 {
		return err
	}
	return nil
}

// compareRoundsWithSource ignores a proof whose block would not count as a report, since a former validator set
// or an abandoned chain can supply one.
func (v *validator) compareRoundsWithSource(ctx context.Context, client *ledgerclient.Client, source string, own, network historyRecords) error {
	for runtime, tip := range own.tips {
		var fetched []ledgerclient.Round
		history := roundHistory{height: network.height, tip: network.tips[runtime]}
		history.findRound = func(runtime string, round uint64) (height uint64, header *pb.RoundHeader, err error) {
			if round >= computeFirstRetainedRound(history.tip.Header.Input.Round) {
				fetched, err = client.FetchRoundsFrom(ctx, source, runtime, round, 1)
			}
			if len(fetched) == 0 {
				return 0, nil, err
			}
			return fetched[0].Proof.Block.Header.Height, fetched[0].Header, nil
		}
		switch err := history.checkRound(v.chain, tip.Header, tip.Height); {
		case err == nil:
		case !errors.Is(err, verify.ErrFork):
			return fmt.Errorf("compare runtime=%s with validator=%s: %w", runtime, source, err)
		case len(fetched) == 0 || v.isTrustedBlock(client, fetched[0].Proof.Block):
			return lostRoundError{err, tip.Header.Input}
		}
	}
	return nil
}
