package validator

import (
	"cmp"
	"errors"
	"fmt"

	cometstatepb "github.com/cometbft/cometbft/proto/tendermint/state"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// exportState returns CometBFT's state after the block at height. It needs the next block too.
func (e *consensusEngine) exportState(height int64) (*pb.ConsensusState, error) {
	block, commit, next := e.blocks.LoadBlock(height), e.blocks.LoadBlockCommit(height), e.blocks.LoadBlockMeta(height+1)
	if block == nil || commit == nil || next == nil {
		return nil, fmt.Errorf("block store lacks height=%d or its successor", height)
	}
	state := cometstate.State{
		Version: cometstatepb.Version{Consensus: next.Header.Version}, ChainID: block.ChainID, InitialHeight: 1,
		LastBlockHeight: height, LastBlockID: commit.BlockID, LastBlockTime: block.Time,
		AppHash: next.Header.AppHash, LastResultsHash: next.Header.LastResultsHash,
		// The importer holds no earlier validator set or parameters that these could refer to.
		LastHeightValidatorsChanged: height + 2, LastHeightConsensusParamsChanged: height + 1,
	}
	var errs [4]error
	state.LastValidators, errs[0] = e.states.LoadValidators(height)
	state.Validators, errs[1] = e.states.LoadValidators(height + 1)
	state.NextValidators, errs[2] = e.states.LoadValidators(height + 2)
	state.ConsensusParams, errs[3] = e.states.LoadConsensusParams(height + 1)
	blockMessage, err := block.ToProto()
	if err := cmp.Or(err, cmp.Or(errs[:]...)); err != nil {
		return nil, err
	}
	encodedBlock, blockErr := blockMessage.Marshal()
	encodedCommit, commitErr := commit.ToProto().Marshal()
	return &pb.ConsensusState{State: state.Bytes(), Block: encodedBlock, Commit: encodedCommit}, cmp.Or(blockErr, commitErr)
}

// importState replaces CometBFT's data with that of a validator which has pruned all but one block.
// The signing state is not part of it.
func (s ledgerSync) importState(trusted *pb.ConsensusState) error {
	stateMessage, blockMessage, commitMessage := &cometstatepb.State{}, &cometpb.Block{}, &cometpb.Commit{}
	if err := cmp.Or(stateMessage.Unmarshal(trusted.State), blockMessage.Unmarshal(trusted.Block), commitMessage.Unmarshal(trusted.Commit)); err != nil {
		return err
	}
	state, stateErr := cometstate.FromProto(stateMessage)
	block, blockErr := types.BlockFromProto(blockMessage)
	commit, commitErr := types.CommitFromProto(commitMessage)
	if err := cmp.Or(stateErr, blockErr, commitErr); err != nil {
		return err
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return err
	}
	return s.updateArchive(func(records archive) error {
		if err := errors.Join(records.clearTable(blockPrefix), records.clearTable(consensusPrefix)); err != nil {
			return err
		}
		cometstore.NewBlockStore(records.getTable(blockPrefix)).SaveBlock(block, parts, commit)
		return cometstate.NewStore(records.getTable(consensusPrefix), cometstate.StoreOptions{}).Bootstrap(*state)
	})
}
