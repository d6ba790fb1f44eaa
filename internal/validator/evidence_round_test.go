package validator

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestLostRoundHaltsAValidatorThatHasNoRecordOfItsHeight(t *testing.T) {
	const round, height = 2, 5
	for name, test := range map[string]struct {
		stateHeight, tipRound, tipHeight, indexedHeight, copiedHeight uint64
		lacksPath, hasOtherHeader                                     bool
		expectedConflict                                              string
	}{
		"no round":                   {stateHeight: height + 1, expectedConflict: "has only round=0"},
		"lower tip":                  {stateHeight: height, tipRound: round - 1, tipHeight: 1, expectedConflict: "has only round=1"},
		"tip at another height":      {stateHeight: height + 1, tipRound: round, tipHeight: height + 1, expectedConflict: "has it at height=6"},
		"indexed at another height":  {stateHeight: height + 2, tipRound: round + 1, tipHeight: height + 2, indexedHeight: height + 1, expectedConflict: "has it at height=6"},
		"copied at another height":   {stateHeight: height + 2, tipRound: round + 1, tipHeight: height + 2, copiedHeight: height + 1, expectedConflict: "has it at height=6"},
		"tip at the same height":     {stateHeight: height + 2, tipRound: round, tipHeight: height},
		"indexed at the same height": {stateHeight: height + 2, tipRound: round + 1, tipHeight: height + 2, indexedHeight: height},
		"copied at the same height":  {stateHeight: height + 2, tipRound: round + 1, tipHeight: height + 2, copiedHeight: height},
		"tip with another header":    {stateHeight: height + 2, tipRound: round, tipHeight: height, hasOtherHeader: true, expectedConflict: "has header_hash="},
		"copy with another header":   {stateHeight: height + 2, tipRound: round + 1, tipHeight: height + 2, copiedHeight: height, hasOtherHeader: true, expectedConflict: "has header_hash="},
		"indexed copy with another header": {
			stateHeight: height + 2, tipRound: round + 1, tipHeight: height + 2, indexedHeight: height, copiedHeight: height, hasOtherHeader: true, expectedConflict: "has header_hash=",
		},
		"pruned proof":                {stateHeight: height + 2, tipRound: round + protocol.RetainedRoundProofs, tipHeight: height + 2},
		"state below the block":       {stateHeight: height - 1, tipRound: round - 1, tipHeight: 1},
		"commitment not in the block": {stateHeight: height + 2, lacksPath: true},
	} {
		t.Run(name, func(t *testing.T) {
			firstChain, lightClient := startFirstChain(t)
			finalized := firstChain.FinalizeRound("kv")
			evidence := lightClient.BuildBlockEvidence(finalized.Proof.Block)
			require.EqualValues(t, round, finalized.Data.Header.Input.Round)
			require.EqualValues(t, height, evidence.Block.Header.Height)
			if evidence.Commitment = proto.CloneOf(finalized.Proof.Commitment); test.lacksPath {
				evidence.Commitment.Path = nil
			}
			chain := secondChain{timeOffsets: []time.Duration{1, 2, 3}, prunedCount: 2, isPrunedByEarlierRelease: true}
			v := chain.buildValidator(t, firstChain.Genesis, evidence)
			own := finalized
			if test.hasOtherHeader {
				otherChain, _ := startFirstChain(t)
				own = otherChain.FinalizeRound("kv", otherChain.SignCall("kv", "put", `{"key":"other","value":"1"}`))
			}
			tip := &pb.RuntimeTip{Header: proto.CloneOf(own.Data.Header), Height: test.tipHeight}
			tip.Header.Input.Round = test.tipRound
			v.state = buildStateWithTip(t, test.stateHeight, tip)
			if test.indexedHeight != 0 {
				require.NoError(t, v.archive.indexRounds(test.indexedHeight, []ledger.FinalizedRound{{Header: finalized.Data.Header}}))
			}
			if test.copiedHeight != 0 {
				proof := &pb.FeedBlock{Block: proto.CloneOf(own.Proof.Block), Commitments: []*pb.IncludedCommitment{own.Proof.Commitment}}
				proof.Block.Header.Height = test.copiedHeight
				require.NoError(t, v.archive.Set(encodeRoundKey(proofPrefix, "kv", round), protocol.Marshal(proof), pebble.NoSync))
			}

			_, err := v.handleEvidence(evidence, nil)
			require.NoError(t, err)
			if test.expectedConflict == "" {
				require.NoError(t, v.evidence.getForkError())
				return
			}
			require.ErrorContains(t, v.evidence.getForkError(), test.expectedConflict)
			v.evidence = evidenceState{}
			require.NoError(t, v.loadEvidence())
			require.ErrorContains(t, v.evidence.getForkError(), test.expectedConflict, "the halt survives a restart")
		})
	}
}

func TestCommitmentThatTheBlockLacksIsNotForwarded(t *testing.T) {
	firstChain, lightClient := startFirstChain(t)
	evidence := lightClient.BuildBlockEvidence(firstChain.CommitBlock().Signed)
	evidence.Commitment = &pb.IncludedCommitment{LedgerTransaction: []byte("padding")}
	v := secondChain{timeOffsets: []time.Duration{time.Minute}}.buildValidator(t, firstChain.Genesis, evidence)
	_, err := v.handleEvidence(evidence, nil)
	require.NoError(t, err)
	require.Nil(t, v.evidence.stored.Load().Commitment)
}

func buildStateWithTip(t *testing.T, height uint64, tip *pb.RuntimeTip, otherRows ...*pb.Row) *ledgerState {
	state := openTestState(t, vfs.NewMem())
	t.Cleanup(func() { require.NoError(t, state.Close()) })
	for range height - 1 {
		commitEmptyBlock(t, state)
	}
	parent := state.AcquireLatest()
	defer parent.Release()
	writes := store.NewBuffer(parent)
	writes.Set(protocol.TableTips.Key("kv"), protocol.Marshal(tip))
	for _, row := range otherRows {
		writes.Set(row.Key, row.Value)
	}
	version, err := parent.Apply(writes.BuildWriteLog())
	require.NoError(t, err)
	defer version.Release()
	require.NoError(t, state.Commit(version))
	return state
}
