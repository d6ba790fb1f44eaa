package comet

import (
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/validator/broadcast"
	"github.com/maren-ledger/maren/internal/validator/reputation"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// retainedSchedules is the number of latest heights whose state a checkpoint sync can fetch. It asks for the newest.
const retainedSchedules = 512

func encodeScheduleKey(height uint64) []byte { return encodeNumber(height % retainedSchedules) }

// loadSchedule returns the schedule after the block at height, or nil if that block has none.
func (s *Store) loadSchedule(height uint64) (*pb.ProposerSchedule, error) {
	row, err := table{s.database, schedulePrefix}.Get(encodeScheduleKey(height))
	if err != nil {
		return nil, err
	}
	schedule := &pb.ProposerSchedule{}
	if err := proto.Unmarshal(row, schedule); err != nil {
		return nil, fmt.Errorf("decode proposer schedule of height=%d: %w", height, err)
	}
	if schedule.Height > height {
		return nil, fmt.Errorf("proposer schedule of height=%d is replaced by that of height=%d", height, schedule.Height)
	}
	if row == nil || schedule.Height < height {
		return nil, nil
	}
	return schedule, nil
}

func (s *Store) saveSchedule(schedule *pb.ProposerSchedule) error {
	return table{s.database, schedulePrefix}.Set(encodeScheduleKey(schedule.Height), protocol.Marshal(schedule))
}

// advanceSchedule follows a block whose protocol has proposer reputation.
func (a *adapter) advanceSchedule(request *abci.RequestFinalizeBlock) error {
	// The first block holds no commit, and the schedule of a replayed block was saved before the next block.
	if request.Height == 1 || request.Height < a.store.blocks.Height() {
		return nil
	}
	previous, err := a.store.loadSchedule(uint64(request.Height) - 1)
	if err != nil {
		return err
	}
	votes := make([]reputation.Vote, len(request.DecidedLastCommit.Votes))
	for index, vote := range request.DecidedLastCommit.Votes {
		votes[index] = reputation.Vote{Address: vote.Validator.Address, IsPresent: vote.BlockIdFlag == cometpb.BlockIDFlagCommit}
	}
	a.schedule = reputation.AdvanceSchedule(previous, uint64(request.Height), votes)
	return a.store.saveSchedule(a.schedule)
}

// selectProposer takes CometBFT's validator set for the round as rotation.
func selectProposer(schedule *pb.ProposerSchedule, position broadcast.Position, rotation *types.ValidatorSet) *types.Validator {
	var address []byte
	switch position.Round {
	case 0:
		address = reputation.GetProposer(schedule, uint64(position.Height))
	case 1:
		address = reputation.SelectSubstitute(schedule, uint64(position.Height))
	}
	// The scheduled validator may have left the set since.
	if _, scheduled := rotation.GetByAddress(address); scheduled != nil {
		return scheduled
	}
	return rotation.GetProposer()
}

// installProposer must run before consensus handles a message of its round. It leaves the priorities
// alone, from which CometBFT computes the proposers of later rounds.
func (p *pusher) installProposer() {
	// Other goroutines may hold the set. Its members are never modified.
	validators := *p.machine.Validators
	validators.Proposer = selectProposer(p.adapter.schedule, broadcast.Position{Height: p.machine.Height, Round: p.machine.Round}, &validators)
	p.machine.Validators = &validators
}
