package comet

import (
	"bytes"
	"fmt"

	cometstatepb "github.com/cometbft/cometbft/proto/tendermint/state"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ExportState returns CometBFT's state after the block at height. It needs the next block too.
func (s *Store) ExportState(height uint64) (*pb.ConsensusState, error) {
	last, next := s.blocks.LoadBlockMeta(int64(height)), s.blocks.LoadBlockMeta(int64(height)+1)
	// The next block's copy of the commit is the only one that is equal on all validators.
	commit := s.blocks.LoadBlockCommit(int64(height))
	if last == nil || next == nil || commit == nil {
		return nil, fmt.Errorf("block store lacks height=%d or its successor", height)
	}
	state, err := s.buildState(&last.Header, &next.Header)
	if err != nil {
		return nil, err
	}
	committed, err := s.LoadCommittedBlock(int64(height))
	if err != nil {
		return nil, err
	}
	schedule, err := s.loadSchedule(height)
	if err != nil {
		return nil, err
	}
	encodedCommit, err := commit.ToProto().Marshal()
	return &pb.ConsensusState{State: state.Bytes(), Block: committed.Block, Commit: encodedCommit, ProposerSchedule: schedule}, err
}

func (s *Store) buildState(last, next *types.Header) (state cometstate.State, err error) {
	state = cometstate.State{
		Version: cometstatepb.Version{Consensus: next.Version}, ChainID: last.ChainID, InitialHeight: 1,
		LastBlockHeight: last.Height, LastBlockID: next.LastBlockID, LastBlockTime: last.Time,
		AppHash: next.AppHash, LastResultsHash: next.LastResultsHash,
		// The importer holds no earlier validator set or parameters that these could refer to.
		LastHeightValidatorsChanged: next.Height + 1, LastHeightConsensusParamsChanged: next.Height,
	}
	if state.LastValidators, err = s.states.LoadValidators(last.Height); err != nil {
		return state, err
	}
	if state.Validators, err = s.states.LoadValidators(next.Height); err != nil {
		return state, err
	}
	if state.NextValidators, err = s.states.LoadValidators(next.Height + 1); err != nil {
		return state, err
	}
	state.ConsensusParams, err = s.states.LoadConsensusParams(next.Height)
	return state, err
}

// DecodeExportedBlock returns the block in a result of ExportState, without verifying it.
func DecodeExportedBlock(exported *pb.ConsensusState) (*pb.SignedBlock, error) {
	committed, err := decodeCommittedBlock(exported.GetBlock(), exported.GetCommit())
	if err != nil {
		return nil, err
	}
	return BuildSignedBlock(&committed.block.Header, committed.commit)
}

// VerifiedState is a result of ExportState that matches a signed header. No header covers its
// proposer priorities and schedule, its addresses or most of its parameters, so those need an honest source.
type VerifiedState struct {
	committedBlock
	state *cometstate.State
	// schedule is nil without proposer reputation.
	schedule *pb.ProposerSchedule
}

// VerifyState checks exported against the verified header of the block that follows it.
func VerifyState(exported *pb.ConsensusState, next *pb.BlockHeader) (_ *VerifiedState, err error) {
	// CometBFT decodes its state only from its own disk, and panics on some invalid values.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("decode consensus state: %v", cause)
		}
	}()
	message := &cometstatepb.State{}
	if err := message.Unmarshal(exported.GetState()); err != nil {
		return nil, fmt.Errorf("decode consensus state: %w", err)
	}
	state, err := cometstate.FromProto(message)
	if err != nil {
		return nil, fmt.Errorf("decode consensus state: %w", err)
	}
	committed, err := decodeCommittedBlock(exported.GetBlock(), exported.GetCommit())
	if err != nil {
		return nil, err
	}
	verified := &VerifiedState{committed, state, exported.GetProposerSchedule()}
	if err := verified.compareFields(next); err != nil {
		return nil, err
	}
	err = state.LastValidators.VerifyCommit(state.ChainID, state.LastBlockID, state.LastBlockHeight, committed.commit)
	if err != nil {
		return nil, fmt.Errorf("commit of the consensus state: %w", err)
	}
	return verified, nil
}

// compareFields authenticates the state's block by next, and the state's other fields by both headers.
func (v *VerifiedState) compareFields(next *pb.BlockHeader) error {
	state, block := v.state, v.block
	hashes, err := hashOtherFields(&types.Header{
		Version: state.Version.Consensus, LastBlockID: state.LastBlockID,
		ConsensusHash: state.ConsensusParams.Hash(), LastResultsHash: state.LastResultsHash,
	})
	if err != nil {
		return err
	}
	matchesHash := func(index int) bool { return bytes.Equal(hashes[index], next.OtherFieldHashes[index]) }
	for _, field := range []struct {
		name    string
		matches bool
	}{
		{"version", matchesHash(versionHashIndex)},
		{"last_block_id", matchesHash(lastBlockIDHashIndex)},
		{"consensus_params", matchesHash(consensusHashIndex)},
		{"last_results_hash", matchesHash(lastResultsHashIndex)},
		{"validators", bytes.Equal(state.Validators.Hash(), next.ValidatorsHash)},
		{"next_validators", bytes.Equal(state.NextValidators.Hash(), next.NextValidatorsHash)},
		{"app_hash", bytes.Equal(state.AppHash, next.AppHash)},
		{"block", block.HashesTo(state.LastBlockID.Hash)},
		{"last_validators", bytes.Equal(state.LastValidators.Hash(), block.ValidatorsHash)},
		{"chain_id", state.ChainID == block.ChainID},
		{"last_block_height", state.LastBlockHeight == block.Height},
		{"last_block_time", state.LastBlockTime.Equal(block.Time)},
		{"initial_height", state.InitialHeight == 1},
		{"proposer_schedule", v.schedule == nil || v.schedule.Height == uint64(block.Height)},
	} {
		if !field.matches {
			return fmt.Errorf("field=%s of the consensus state contradicts the block at height=%d", field.name, next.Height)
		}
	}
	return nil
}

// ListConsensusKeys returns the keys with power at the following block.
func (v *VerifiedState) ListConsensusKeys() [][]byte { return listConsensusKeys(v.state.Validators) }

// ImportState replaces CometBFT's data with that of a validator which has pruned all but one block.
// It keeps the signing state, and does not sync. The caller must open a new Store afterwards.
func (s *Store) ImportState(verified *VerifiedState) error {
	blocks, states := table{s.database, blockPrefix}, table{s.database, consensusPrefix}
	for _, rows := range []table{blocks, states, {s.database, schedulePrefix}} {
		if err := rows.deleteRows(); err != nil {
			return err
		}
	}
	if verified.schedule != nil {
		if err := s.saveSchedule(verified.schedule); err != nil {
			return err
		}
	}
	cometstore.NewBlockStore(blocks).SaveBlock(verified.block, verified.parts, verified.commit)
	return cometstate.NewStore(states, cometstate.StoreOptions{}).Bootstrap(*verified.state)
}
