package validator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// historyFixture has a validator whose state ends at round, and a network whose chain includes that state.
type historyFixture struct {
	pb.UnimplementedEvidenceServiceServer
	network   *mocknet.Network
	validator *validator
	round     *mocknet.Round
	// tip and summary are the validator's rows.
	tip      *pb.RuntimeTip
	summary  *pb.LedgerSummary
	reported atomic.Pointer[pb.BlockEvidence]
}

func (f *historyFixture) ReportBlock(_ context.Context, request *pb.ReportBlockRequest) (*pb.ReportBlockResponse, error) {
	f.reported.Store(request.Evidence)
	return &pb.ReportBlockResponse{}, nil
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f := &historyFixture{summary: &pb.LedgerSummary{Epoch: 1, BeaconOutput: []byte("output")}}
	f.network = mocknet.StartWithOptions(t, mocknet.Options{EvidenceService: f})
	f.network.PutRow(ledger.EncodeBeaconResultKey(1), &pb.BeaconResult{Output: f.summary.BeaconOutput})
	f.round = f.network.FinalizeRound("kv")
	f.tip = &pb.RuntimeTip{Header: proto.CloneOf(f.round.Data.Header), Height: f.round.Proof.Block.Header.Height}
	lightClient, err := verify.NewLightClient(f.network.Genesis)
	require.NoError(t, err)
	f.validator = secondChain{timeOffsets: []time.Duration{0}}.buildValidator(t, f.network.Genesis, lightClient.BuildBlockEvidence(f.round.Proof.Block))
	f.validator.name = f.network.Validators[0]
	saveRoundProof(t, f.validator.archive, f.round)
	return f
}

func saveRoundProof(t *testing.T, records archive, round *mocknet.Round) {
	proof := &pb.FeedBlock{Block: round.Proof.Block, Commitments: []*pb.IncludedCommitment{round.Proof.Commitment}}
	require.NoError(t, records.Set(encodeRoundKey(proofPrefix, "kv", round.Number), protocol.Marshal(proof), pebble.NoSync))
}

// checkHistory runs checkNetworkHistory after the network has finalized laterRoundCount more rounds.
func (f *historyFixture) checkHistory(t *testing.T, laterRoundCount int) error {
	for range laterRoundCount {
		f.network.FinalizeRound("kv")
	}
	f.network.CommitBlock()
	summaryRow := &pb.Row{Key: protocol.TableSummary.Key(""), Value: protocol.Marshal(f.summary)}
	f.validator.state = buildStateWithTip(t, f.round.Proof.Block.Header.Height, f.tip, summaryRow)
	return f.validator.checkNetworkHistory(t.Context())
}

func TestLaggingValidatorFindsNoConflictWithItsOwnChain(t *testing.T) {
	f := newHistoryFixture(t)
	require.NoError(t, f.checkHistory(t, 0))
	require.NoError(t, f.checkHistory(t, 1))
	f.network.SetFault(mocknet.DropRequests, f.network.Validators[1])
	require.NoError(t, f.checkHistory(t, 0), "one validator is silent")
	f.network.SetFault(mocknet.AlterResponses(func(response *pb.GetRoundProofsResponse) { response.Blocks = nil }), f.network.Validators...)
	require.NoError(t, f.checkHistory(t, 0), "no validator has the proof")
	f.summary = &pb.LedgerSummary{}
	require.NoError(t, f.checkHistory(t, 0), "epoch=0 has no beacon output")
	require.NoError(t, f.validator.evidence.getForkError())
	require.Nil(t, f.reported.Load())
}

func TestIntactValidatorReportsItsLostRoundInsteadOfSyncing(t *testing.T) {
	for expectedConflict, editTip := range map[string]func(*pb.RuntimeTip){
		"has it at height=": func(tip *pb.RuntimeTip) { tip.Height-- },
		"has header_hash=":  func(tip *pb.RuntimeTip) { tip.Header.Input.TimeUnixMs-- },
	} {
		for laterRoundCount := range 2 {
			f := newHistoryFixture(t)
			editTip(f.tip)
			require.ErrorContains(t, f.checkHistory(t, laterRoundCount), expectedConflict)
			require.ErrorIs(t, f.validator.evidence.getForkError(), verify.ErrFork)
			require.True(t, proto.Equal(f.round.Proof.Commitment, f.reported.Load().GetCommitment()))
			require.NoError(t, f.validator.archive.checkBlockEvidence(f.validator.directory, f.reported.Load(), nil))
		}
	}
}

func TestLaggingValidatorRequestsASyncOnlyWithoutAConflict(t *testing.T) {
	f := newHistoryFixture(t)
	for range maxReplayBlocks {
		f.network.CommitBlock()
	}
	require.NoError(t, f.checkHistory(t, 0))
	require.ErrorIs(t, f.validator.discoverValidators(t.Context()), ErrSyncRequested)

	f.tip.Height--
	f.validator.state = buildStateWithTip(t, f.round.Proof.Block.Header.Height, f.tip)
	f.validator.recent = newRecentBlocks()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		defer cancel()
		_ = wait.Until(ctx, time.Millisecond, func() (bool, error) { return f.validator.evidence.getForkError() != nil, nil })
	}()
	require.NoError(t, f.validator.discoverValidators(ctx))
	require.ErrorIs(t, f.validator.evidence.getForkError(), verify.ErrFork)
}

func TestValidatorWithALostBeaconOutputHaltsInsteadOfSyncing(t *testing.T) {
	for _, summary := range []*pb.LedgerSummary{{Epoch: 1, BeaconOutput: []byte("lost")}, {Epoch: 2, BeaconOutput: []byte("output")}} {
		f := newHistoryFixture(t)
		f.summary = summary
		require.ErrorContains(t, f.checkHistory(t, 0), "beacon_output=")
		require.ErrorIs(t, f.validator.evidence.getForkError(), verify.ErrFork)
	}
}

func TestAbandonedChainHaltsNoLaggingValidator(t *testing.T) {
	f := newHistoryFixture(t)
	f.tip.Height--
	f.validator.directory.Config.Validator.MinEvidenceTimeUnixSeconds = time.Now().Add(time.Hour).Unix()
	require.ErrorIs(t, f.checkHistory(t, 0), verify.ErrFork, "its state postpones the sync")
	require.NoError(t, f.checkHistory(t, 1), "its round proof is ignored")
	require.NoError(t, f.validator.evidence.getForkError())
}

func TestOlderStateOfTheNetworkIsNoConflict(t *testing.T) {
	f := newHistoryFixture(t)
	blocks, _ := f.network.ListBlocks()
	// The block of the round proves the state before it.
	f.network.SetFault(mocknet.AnswerAtBlock(blocks[f.tip.Height-1]), f.network.Validators...)
	require.ErrorContains(t, f.checkHistory(t, 0), "below the validator's height")
	require.NoError(t, f.validator.evidence.getForkError())
}

func TestRoundEvidenceHasTheKeysOfItsHeight(t *testing.T) {
	firstChain, lightClient := startFirstChain(t)
	round := firstChain.FinalizeRound("kv")
	expected := lightClient.BuildBlockEvidence(round.Proof.Block)
	records := secondChain{timeOffsets: []time.Duration{0}, replacedKeyCount: 4}.buildArchive(t, firstChain.Genesis.ChainId, expected)
	saveRoundProof(t, records, round)
	evidence, err := records.loadRoundEvidence(firstChain.Genesis, "kv", round.Number)
	require.NoError(t, err)
	require.NoError(t, verify.CheckBlockEvidence(lightClient.Chain(), evidence, expected.ConsensusKeys))
}

func TestOneValidatorWithoutAConflictHidesNoLostRound(t *testing.T) {
	f := newHistoryFixture(t)
	f.tip.Height--
	f.network.SetFault(mocknet.AlterResponses(func(*pb.GetRoundProofsResponse) { time.Sleep(50 * time.Millisecond) }), f.network.Validators...)
	f.network.SetFault(mocknet.AlterResponses(func(response *pb.GetRoundProofsResponse) { response.Blocks = nil }), f.network.Validators[:2]...)
	require.ErrorIs(t, f.checkHistory(t, 1), verify.ErrFork)
}

// The lost blocks include no seal, and no validator has a record of the lost round or of its height.
func TestOpenBugLostRoundGoesUnnoticedAfterItsProofIsPruned(t *testing.T) {
	f := newHistoryFixture(t)
	laterTip := proto.CloneOf(f.tip)
	laterTip.Header.Input.Round += protocol.RetainedRoundProofs
	f.network.PutRow(protocol.TableTips.Key("kv"), laterTip)
	f.tip.Header.Input.TimeUnixMs--
	var violation error
	if f.checkHistory(t, 0) == nil {
		violation = errors.New("the validator syncs to the second chain")
	}
	knownbug.ExpectFailure(t, "known-5", "the validator syncs to the second chain", violation)
}
