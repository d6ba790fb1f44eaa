package comet

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	cometstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// CometBFT continues only after a block with a commit, and a recovery's base may have none. It never
// compares the signers of that commit with the base's validators_hash, so placeholderKey alone signs it.
// The key is public, and proves nothing to anybody. journal/consensus-restart.md has the alternatives.
var placeholderKey = ed25519.GenPrivKeyFromSecret([]byte("maren/v1/placeholder-commit"))

// timeAfterBase separates the base from the first block of the new validators. As after any outage,
// only the second block has the current time.
const timeAfterBase = time.Millisecond

// Block is a decoded block with the quorum of votes that came with it.
type Block struct {
	ledger.Block
	// Signed is unverified. Its header covers the other fields.
	Signed           *pb.SignedBlock
	Hash, ParentHash protocol.Hash

	committed committedBlock
}

// DecodeBlock takes a result of Store.LoadCommittedBlock or Store.LoadLockedBlock.
func DecodeBlock(encoded *pb.CommittedBlock) (*Block, error) {
	committed, err := decodeCommittedBlock(encoded.GetBlock(), encoded.GetCommit())
	if err != nil {
		return nil, err
	}
	block := committed.block
	decoded := &Block{
		Block:     ledger.Block{Height: uint64(block.Height), Time: block.Time, Transactions: block.Txs.ToSliceOfBytes()},
		committed: committed,
	}
	copy(decoded.Hash[:], block.Hash())
	copy(decoded.ParentHash[:], block.LastBlockID.Hash)
	decoded.Signed, err = BuildSignedBlock(&block.Header, committed.commit)
	return decoded, err
}

// Restart describes the state in which new validators continue a chain. The caller has verified it.
type Restart struct {
	Base *Block
	// Certified is Base with its recovery certificate and the old validators' keys.
	Certified     *pb.BlockEvidence
	ConsensusKeys [][]byte
	StateRoot     protocol.Hash
}

// RestartAfter replaces all blocks by the base, and deletes the old validators' messages and the signing
// state. The result depends only on the arguments. It does not sync, and the caller must open a new Store afterwards.
func (s *Store) RestartAfter(genesis *pb.Genesis, restart Restart) error {
	state, err := buildRestartState(genesis, restart)
	if err != nil {
		return err
	}
	base := restart.Base.committed
	if base.commit, err = signPlaceholderCommit(state); err != nil {
		return err
	}
	// After a crash, the base is thus never loaded with the placeholder.
	if err := s.database.pebble.Set([]byte(baseKey), protocol.Marshal(restart.Certified), pebble.NoSync); err != nil {
		return err
	}
	if err := s.ImportState(&VerifiedState{committedBlock: base, state: &state}); err != nil {
		return err
	}
	if err := (table{s.database, walPrefix}).deleteRows(); err != nil {
		return err
	}
	return s.database.pebble.Delete([]byte(signingStateKey), pebble.NoSync)
}

func buildRestartState(genesis *pb.Genesis, restart Restart) (state cometstate.State, err error) {
	document, err := buildGenesisDocument(genesis)
	if err != nil {
		return state, err
	}
	document.Validators = nil
	for _, key := range restart.ConsensusKeys {
		document.Validators = append(document.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(key), Power: ledger.ValidatorPower})
	}
	if state, err = cometstate.MakeGenesisState(document); err != nil {
		return state, err
	}
	base := restart.Base.committed
	results := make([]*abci.ExecTxResult, len(base.block.Txs))
	for index := range results {
		results[index] = &abci.ExecTxResult{}
	}
	state.LastBlockHeight, state.LastBlockTime = base.block.Height, base.block.Time
	state.LastBlockID = types.BlockID{Hash: base.block.Hash(), PartSetHeader: base.parts.Header()}
	state.LastValidators = types.NewValidatorSet([]*types.Validator{types.NewValidator(placeholderKey.PubKey(), ledger.ValidatorPower)})
	state.LastHeightValidatorsChanged, state.LastHeightConsensusParamsChanged = base.block.Height+2, base.block.Height+1
	state.LastResultsHash, state.AppHash = cometstate.TxResultsHash(results), restart.StateRoot[:]
	return state, nil
}

func signPlaceholderCommit(state cometstate.State) (_ *types.Commit, err error) {
	vote := &types.Vote{
		Type: cometpb.PrecommitType, Height: state.LastBlockHeight, BlockID: state.LastBlockID,
		Timestamp: state.LastBlockTime.Add(timeAfterBase), ValidatorAddress: placeholderKey.PubKey().Address(),
	}
	vote.Signature, err = placeholderKey.Sign(types.VoteSignBytes(state.ChainID, vote.ToProto()))
	return &types.Commit{Height: vote.Height, BlockID: vote.BlockID, Signatures: []types.CommitSig{vote.CommitSig()}}, err
}

// checkTimeAfterBase keeps the first proposer from choosing the block time by signing another placeholder commit.
func checkTimeAfterBase(state cometstate.State, block *types.Block) error {
	followsBase := state.LastValidators.Size() == 1 && state.LastValidators.HasAddress(placeholderKey.PubKey().Address())
	if expected := state.LastBlockTime.Add(timeAfterBase); followsBase && !block.Time.Equal(expected) {
		return fmt.Errorf("block after a recovery has block_time=%v, expected %v", block.Time, expected)
	}
	return nil
}

func (s *Store) loadBase() error {
	encoded, err := s.database.get([]byte(baseKey))
	if err != nil {
		return err
	}
	s.base = &pb.BlockEvidence{}
	if err := proto.Unmarshal(encoded, s.base); err != nil {
		return fmt.Errorf("decode key=%q: %w", baseKey, err)
	}
	return nil
}

func (s *Store) isBase(height uint64) bool {
	return s.base.Block != nil && s.base.Block.Header.Height == height
}
