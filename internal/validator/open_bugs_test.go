package validator

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	cometdb "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// secondChain describes the blocks that validators have made since their rollback.
type secondChain struct {
	// timeOffsets holds each block's time after that of the lost block. The first block has the lost block's height.
	timeOffsets []time.Duration
	// prunedCount is the number of those blocks that are pruned.
	prunedCount int
	// replacedKeyCount is the number of the four consensus keys that are replaced after the last block.
	replacedKeyCount int
}

func buildValidatorSet(consensusKeys [][]byte) *types.ValidatorSet {
	var members []*types.Validator
	for _, key := range consensusKeys {
		members = append(members, types.NewValidator(ed25519.PubKey(key), 1))
	}
	return types.NewValidatorSet(members)
}

func copyRows(t *testing.T, source cometdb.DB, target archive, prefix string) {
	rows, err := source.Iterator(nil, nil)
	require.NoError(t, err)
	for ; rows.Valid(); rows.Next() {
		require.NoError(t, target.Set(append([]byte(prefix), rows.Key()...), rows.Value(), pebble.NoSync))
	}
	require.NoError(t, rows.Close())
}

// buildArchive stores the blocks without valid signatures, which a validator does not check on its own disk.
func (c secondChain) buildArchive(t *testing.T, chainID string, lost *pb.BlockEvidence) archive {
	records, blockRows, stateRows := openTestArchive(t, vfs.NewMem()), cometdb.NewMemDB(), cometdb.NewMemDB()
	blocks, validators := cometstore.NewBlockStore(blockRows), buildValidatorSet(lost.ConsensusKeys)
	lostTime := verify.GetBlockTime(lost.Block)
	previousTime := lostTime.Add(-time.Second)
	for index, offset := range c.timeOffsets {
		block := types.MakeBlock(int64(lost.Block.Header.Height)+int64(index), nil, &types.Commit{}, nil)
		block.ChainID, block.Time, block.ValidatorsHash, block.ProposerAddress = chainID, lostTime.Add(offset), validators.Hash(), validators.Proposer.Address
		parts, err := block.MakePartSet(types.BlockPartSizeBytes)
		require.NoError(t, err)
		commit := &types.Commit{Height: block.Height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
		for _, member := range validators.Validators {
			commit.Signatures = append(commit.Signatures, types.CommitSig{
				BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: member.Address, Timestamp: block.Time, Signature: make([]byte, ed25519.SignatureSize),
			})
		}
		if index >= c.prunedCount {
			blocks.SaveBlock(block, parts, commit)
		}
		signed, err := comet.BuildSignedBlock(&block.Header, commit)
		require.NoError(t, err)
		require.NoError(t, records.saveResumingBlock(signed, previousTime))
		previousTime = block.Time
	}
	nextKeys := append([][]byte{}, lost.ConsensusKeys...)
	for index := range c.replacedKeyCount {
		nextKeys[index] = ed25519.GenPrivKeyFromSecret([]byte{byte(index)}).PubKey().Bytes()
	}
	require.NoError(t, cometstate.NewStore(stateRows, cometstate.StoreOptions{}).Bootstrap(cometstate.State{
		ChainID: chainID, InitialHeight: 1, LastBlockHeight: blocks.Height(), ConsensusParams: *types.DefaultConsensusParams(),
		LastValidators: validators, Validators: buildValidatorSet(nextKeys), NextValidators: buildValidatorSet(nextKeys),
	}))
	copyRows(t, blockRows, records, "1/block/")
	copyRows(t, stateRows, records, "1/consensus/")
	var err error
	records.blocks, err = comet.OpenStore(records.DB)
	require.NoError(t, err)
	require.EqualValues(t, blocks.Height(), records.blocks.GetHeight())
	return records
}

// checkHalt reports the lost block to a validator of the second chain, and returns nil if that validator halts.
func (c secondChain) checkHalt(t *testing.T) error {
	firstChain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC) })
	lightClient, err := verify.NewLightClient(firstChain.Genesis)
	require.NoError(t, err)
	lost := lightClient.BuildBlockEvidence(firstChain.CommitBlock().Signed)
	v := &validator{
		chain: lightClient.Chain(), directory: &nodedir.Directory{DataPath: t.TempDir()}, logger: slog.New(slog.DiscardHandler),
		archive: c.buildArchive(t, firstChain.Genesis.ChainId, lost), stop: func(cause error) { t.Errorf("the validator stopped: %v", cause) },
	}
	v.signer, err = comet.OpenSigner(comet.SignerOptions{
		Key: protocol.GeneratePrivateKey(), Store: v.archive.blocks, FS: vfs.NewMem(), PositionPath: "position", Logger: v.logger,
	})
	require.NoError(t, err)
	if _, err := v.handleEvidence(lost, nil); err != nil {
		return fmt.Errorf("the validator refused the lost block: %w", err)
	}
	if v.evidence.getForkError() == nil {
		return fmt.Errorf("the validator found no conflict with the lost block at height=%d", lost.Block.Header.Height)
	}
	return nil
}

func TestOpenBugRollbackGoesUnnoticedAfterTheLostHeightIsPruned(t *testing.T) {
	// The gap in block time follows the restart by one block, so the block that pruning keeps is above the lost height.
	chain := secondChain{timeOffsets: []time.Duration{time.Millisecond, 90 * time.Second, 91 * time.Second}}
	require.NoError(t, chain.checkHalt(t))
	chain.prunedCount = 2
	knownbug.ExpectFailure(t, "known-5", "found no conflict with the lost block", chain.checkHalt(t))
}

func TestOpenBugRollbackGoesUnnoticedAfterTwoThirdsOfTheKeysAreReplaced(t *testing.T) {
	chain := secondChain{timeOffsets: []time.Duration{90 * time.Second}}
	require.NoError(t, chain.checkHalt(t))
	chain.replacedKeyCount = 3
	knownbug.ExpectFailure(t, "known-5", "at most a third of validator_count=4", chain.checkHalt(t))
}
