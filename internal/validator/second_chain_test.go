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
	// isPrunedByEarlierRelease leaves the pruned blocks without fingerprints.
	isPrunedByEarlierRelease bool
	// replacedKeyCount is the number of the four consensus keys that are replaced after the last block.
	replacedKeyCount int
	// addedKeyCount is the number of validators that join in the same change.
	addedKeyCount int
	// activatedKeys, unless nil, are the set that the last block activates, which signs two heights later.
	activatedKeys [][]byte
	// minEvidenceTimeOffset, unless 0, gives min_evidence_time_unix_s relative to the lost block's time.
	minEvidenceTimeOffset time.Duration
	// hasOtherSigners makes keys that the second chain has never had sign the lost block.
	hasOtherSigners bool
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
	previousTime, commit, change := lostTime.Add(-time.Second), &types.Commit{}, &pb.ValidatorSetChange{}
	for index, offset := range c.timeOffsets {
		block := types.MakeBlock(int64(lost.Block.Header.Height)+int64(index), nil, commit, nil)
		block.ChainID, block.Time, block.ValidatorsHash, block.ProposerAddress = chainID, lostTime.Add(offset), validators.Hash(), validators.Proposer.Address
		parts, err := block.MakePartSet(types.BlockPartSizeBytes)
		require.NoError(t, err)
		commit = &types.Commit{Height: block.Height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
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
		if index >= c.prunedCount || !c.isPrunedByEarlierRelease {
			require.NoError(t, records.saveFingerprints(uint64(block.Height), fingerprintList(block.Hash()[:fingerprintBytes])))
		}
		previousTime, change.Block = block.Time, signed
	}
	nextKeys := append([][]byte{}, lost.ConsensusKeys[c.replacedKeyCount:]...)
	for index := range c.replacedKeyCount + c.addedKeyCount {
		nextKeys = append(nextKeys, ed25519.GenPrivKeyFromSecret([]byte{byte(index)}).PubKey().Bytes())
	}
	if change.ConsensusKeys = nextKeys; c.replacedKeyCount+c.addedKeyCount > 0 {
		require.NoError(t, records.saveValidatorSetChange(change))
	}
	if c.activatedKeys == nil {
		c.activatedKeys = nextKeys
	}
	states := cometstate.NewStore(stateRows, cometstate.StoreOptions{})
	// ExportState needs the validators and parameters of the previous height too.
	require.NoError(t, states.Bootstrap(cometstate.State{
		InitialHeight: 1, LastBlockHeight: blocks.Height() - 1, LastValidators: validators, Validators: validators, NextValidators: validators,
		ConsensusParams: *types.DefaultConsensusParams(), LastHeightConsensusParamsChanged: blocks.Height(),
	}))
	require.NoError(t, states.Bootstrap(cometstate.State{
		ChainID: chainID, InitialHeight: 1, LastBlockHeight: blocks.Height(), ConsensusParams: *types.DefaultConsensusParams(),
		LastValidators: validators, Validators: buildValidatorSet(nextKeys), NextValidators: buildValidatorSet(c.activatedKeys),
	}))
	copyRows(t, blockRows, records, "1/block/")
	copyRows(t, stateRows, records, "1/consensus/")
	var err error
	records.blocks, err = comet.OpenStore(records.DB)
	require.NoError(t, err)
	require.EqualValues(t, blocks.Height(), records.blocks.GetHeight())
	return records
}

func startFirstChain(t *testing.T) (*mocknet.Chain, *verify.LightClient) {
	firstChain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC) })
	lightClient, err := verify.NewLightClient(firstChain.Genesis)
	require.NoError(t, err)
	return firstChain, lightClient
}

// buildValidator returns a validator of the second chain, without a ledger state.
func (c secondChain) buildValidator(t *testing.T, genesis *pb.Genesis, lost *pb.BlockEvidence) *validator {
	v := &validator{
		chain: protocol.NewChain(genesis.ChainId), directory: &nodedir.Directory{DataPath: t.TempDir(), Genesis: genesis}, logger: slog.New(slog.DiscardHandler),
		archive: c.buildArchive(t, genesis.ChainId, lost), stop: func(cause error) { t.Errorf("the validator stopped: %v", cause) },
	}
	if c.minEvidenceTimeOffset != 0 {
		v.directory.Config.Validator.MinEvidenceTimeUnixSeconds = verify.GetBlockTime(lost.Block).Add(c.minEvidenceTimeOffset).Unix()
	}
	var err error
	v.signer, err = comet.OpenSigner(comet.SignerOptions{
		Key: protocol.GeneratePrivateKey(), Store: v.archive.blocks, FS: vfs.NewMem(), PositionPath: "position", Logger: v.logger,
	})
	require.NoError(t, err)
	return v
}

// checkHalt reports the lost block to a validator of the second chain, and returns nil if that validator halts.
func (c secondChain) checkHalt(t *testing.T) error {
	firstChain, lightClient := startFirstChain(t)
	if c.hasOtherSigners {
		require.NoError(t, lightClient.AddValidatorSetChange(firstChain.ReplaceValidators("other", 4)))
	}
	lost := lightClient.BuildBlockEvidence(firstChain.CommitBlock().Signed)
	v := c.buildValidator(t, firstChain.Genesis, lost)
	if _, err := v.handleEvidence(lost, nil); err != nil {
		return fmt.Errorf("the validator refused the lost block: %w", err)
	}
	if v.evidence.getForkError() == nil {
		return fmt.Errorf("the validator found no conflict with the lost block at height=%d", lost.Block.Header.Height)
	}
	return nil
}

func TestValidatorHaltsAfterTheLostHeightIsPruned(t *testing.T) {
	// The gap in block time follows the restart by one block, so the block that pruning keeps is above the lost height.
	chain := secondChain{timeOffsets: []time.Duration{time.Millisecond, 90 * time.Second, 91 * time.Second}}
	require.NoError(t, chain.checkHalt(t))
	chain.prunedCount = 2
	require.NoError(t, chain.checkHalt(t))
}

func TestValidatorHaltsAfterTheKeysOfTheLostBlockAreReplaced(t *testing.T) {
	for replacedKeyCount := range 5 {
		require.NoError(t, secondChain{timeOffsets: []time.Duration{90 * time.Second}, replacedKeyCount: replacedKeyCount}.checkHalt(t))
	}
}

func TestAThirdOfThePresentValidatorsCannotHaltWithAFormerSet(t *testing.T) {
	// The lost block has three signers.
	chain := secondChain{timeOffsets: []time.Duration{90 * time.Second}, replacedKeyCount: 4, addedKeyCount: 4}
	require.NoError(t, chain.checkHalt(t))
	chain.addedKeyCount = 5
	require.ErrorContains(t, chain.checkHalt(t), "at most a third of validator_count=9")
	chain.addedKeyCount, chain.hasOtherSigners = 0, true
	require.ErrorContains(t, chain.checkHalt(t), "trusted_signer_count=0")
}

func TestMinEvidenceTimeExcludesEarlierBlocksAndSets(t *testing.T) {
	chain := secondChain{timeOffsets: []time.Duration{90 * time.Second}, minEvidenceTimeOffset: time.Minute}
	require.ErrorContains(t, chain.checkHalt(t), "precedes min_evidence_time_unix_s")
	// Leaked keys can sign any time, here one after their replacement.
	chain = secondChain{timeOffsets: []time.Duration{-90 * time.Second}, replacedKeyCount: 4, minEvidenceTimeOffset: -2 * time.Minute}
	require.NoError(t, chain.checkHalt(t))
	chain.minEvidenceTimeOffset = -time.Minute
	require.ErrorContains(t, chain.checkHalt(t), "trusted_signer_count=0")
}

// The report is the same as a forgery by three of the nine validators.
func TestOpenBugRollbackGoesUnnoticedAfterTheValidatorSetHasDoubled(t *testing.T) {
	chain := secondChain{timeOffsets: []time.Duration{90 * time.Second}, addedKeyCount: 5}
	knownbug.ExpectFailure(t, "known-5", "at most a third of validator_count=9", chain.checkHalt(t))
}

// Two validators hold one chain, which has grown from four validators to ten. Three founders forge a block.
func TestOpenBugOutdatedSetHaltsAValidatorWithAnOldDisk(t *testing.T) {
	forgedChain, lightClient := startFirstChain(t)
	forged := lightClient.BuildBlockEvidence(forgedChain.CommitBlock().Signed)
	current := secondChain{timeOffsets: []time.Duration{time.Second, 2 * time.Second}, addedKeyCount: 6}.buildValidator(t, forgedChain.Genesis, forged)
	outdated := secondChain{timeOffsets: []time.Duration{time.Second}}.buildValidator(t, forgedChain.Genesis, forged)
	commonHeight := outdated.archive.blocks.GetHeight()
	require.Equal(t, current.archive.blocks.LoadBlockHash(commonHeight), outdated.archive.blocks.LoadBlockHash(commonHeight))

	_, err := current.handleEvidence(forged, nil)
	require.ErrorContains(t, err, "trusted_signer_count=3, at most a third of validator_count=10")
	require.NoError(t, current.evidence.getForkError())

	_, _ = outdated.handleEvidence(forged, nil) // A refusal would be correct.
	knownbug.ExpectFailure(t, "rollback-outdated-set", "contradicts this validator's chain", outdated.evidence.getForkError())
}
