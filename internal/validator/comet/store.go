package comet

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Store holds CometBFT's blocks and state. It is safe for concurrent use.
type Store struct {
	database   *database
	blocks     *cometstore.BlockStore
	states     stateStore
	precommits precommitIndex
	// base is the certified block of the latest RestartAfter, or empty. CometBFT's stores hold
	// a placeholder for its commit and its validators.
	base *pb.BlockEvidence
}

// stateStore adds a method that CometBFT's interface omits. It loads validators without their
// proposer priorities, which would take replaying the rotation of up to 100,000 heights.
type stateStore interface {
	cometstate.Store
	LoadValidatorsFast(height int64) (*types.ValidatorSet, error)
}

// OpenStore returns a Store in the validator's archive. The caller closes it before the archive.
func OpenStore(archive *pebble.DB) (*Store, error) {
	records := &database{pebble: archive}
	states := cometstate.NewStore(table{records, consensusPrefix}, cometstate.StoreOptions{DiscardABCIResponses: true})
	s := &Store{database: records, blocks: cometstore.NewBlockStore(table{records, blockPrefix}), states: states.(stateStore)}
	return s, errors.Join(s.loadBase(), s.loadPrecommits())
}

// Close ends all use of the archive, also by goroutines that CometBFT has left running.
func (s *Store) Close() { s.database.detach() }

// GetHeight returns the height of the latest block, or 0.
func (s *Store) GetHeight() uint64 { return uint64(s.blocks.Height()) }

// GetBaseHeight returns the height of the oldest stored block, or 0.
func (s *Store) GetBaseHeight() uint64 { return uint64(s.blocks.Base()) }

func (s *Store) loadHeader(height int64) (*types.BlockMeta, *types.Commit, error) {
	meta, commit := s.blocks.LoadBlockMeta(height), s.blocks.LoadSeenCommit(height)
	if meta == nil || commit == nil {
		return nil, nil, fmt.Errorf("block store lacks height=%d", height)
	}
	return meta, commit, nil
}

// LoadSignedBlock returns an error if the block is not stored.
func (s *Store) LoadSignedBlock(height uint64) (*pb.SignedBlock, error) {
	if s.isBase(height) {
		return s.base.Block, nil
	}
	meta, commit, err := s.loadHeader(int64(height))
	if err != nil {
		return nil, err
	}
	return BuildSignedBlock(&meta.Header, commit)
}

// LoadBlockHash returns zero if the block is not stored.
func (s *Store) LoadBlockHash(height uint64) (hash protocol.Hash) {
	if meta := s.blocks.LoadBlockMeta(int64(height)); meta != nil {
		copy(hash[:], meta.BlockID.Hash)
	}
	return hash
}

// LoadTransactions returns the content of a block.
func (s *Store) LoadTransactions(height uint64) (transactions [][]byte, found bool) {
	block := s.blocks.LoadBlock(int64(height))
	if block == nil {
		return nil, false
	}
	return block.Txs.ToSliceOfBytes(), true
}

// LoadConsensusKeys returns the keys with power at height, which is at most two above the latest applied block.
func (s *Store) LoadConsensusKeys(height uint64) ([][]byte, error) {
	if s.isBase(height) {
		return s.base.ConsensusKeys, nil
	}
	validators, err := s.states.LoadValidatorsFast(int64(height))
	if err != nil {
		return nil, err
	}
	return listConsensusKeys(validators), nil
}

func listConsensusKeys(validators *types.ValidatorSet) (keys [][]byte) {
	for _, member := range validators.Validators {
		keys = append(keys, member.PubKey.Bytes())
	}
	return keys
}

// LoadCommittedBlock returns an error if the block is not stored.
func (s *Store) LoadCommittedBlock(height int64) (*pb.CommittedBlock, error) {
	meta, commit, err := s.loadHeader(height)
	if err != nil {
		return nil, err
	}
	committed := &pb.CommittedBlock{}
	for index := range int(meta.BlockID.PartSetHeader.Total) {
		part := s.blocks.LoadBlockPart(height, index)
		if part == nil {
			return nil, fmt.Errorf("block store lacks part_index=%d of height=%d", index, height)
		}
		committed.Block = append(committed.Block, part.Bytes...)
	}
	committed.Commit, err = commit.ToProto().Marshal()
	return committed, err
}
