package comet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ErrIncompleteRecord reports a validator that may have signed a precommit which it cannot prove.
var ErrIncompleteRecord = errors.New("the record of the validator's votes is incomplete")

// LoadLockedBlock returns the block above the latest one that has the latest quorum of prevotes in the log, or
// nil. Its commit field holds those prevotes. If any validator has committed a block at that height with
// the precommit of signer, it is this one. Consensus must not be running.
func (s *Store) LoadLockedBlock(signer *Signer) (*pb.CommittedBlock, error) {
	height := s.blocks.Height() + 1
	lockRound, err := signer.findLockRound(height)
	if err != nil {
		return nil, err
	}
	quorums, parts, err := s.readOpenHeight(signer.chainID, height)
	if err != nil {
		return nil, err
	}
	for _, quorum := range quorums {
		if encoded := joinParts(quorum.BlockID.PartSetHeader, parts); encoded != nil && quorum.Round >= lockRound {
			prevotes, err := quorum.ToProto().Marshal()
			return &pb.CommittedBlock{Block: encoded, Commit: prevotes}, err
		}
	}
	if lockRound >= 0 {
		return nil, fmt.Errorf("%w: the log lacks the locked block of height=%d round=%d", ErrIncompleteRecord, height, lockRound)
	}
	return nil, nil
}

// findLockRound returns -1 if the Signer holds no lock at height.
func (s *Signer) findLockRound(height int64) (int32, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.state == nil:
		return 0, fmt.Errorf("%w: the signing state is lost", ErrIncompleteRecord)
	case s.state.Height > height:
		return 0, fmt.Errorf("%w: it has signed at height=%d, and its blocks end at height=%d", ErrIncompleteRecord, s.state.Height, height-1)
	case s.state.Height < height || s.state.Lock == nil:
		return -1, nil
	}
	return s.state.Lock.Round, nil
}

// readOpenHeight returns the logged quorums of prevotes for a block, latest round first, and all logged parts.
func (s *Store) readOpenHeight(chainID string, height int64) (quorums []*types.Commit, parts []*types.Part, err error) {
	validators, err := s.states.LoadValidatorsFast(height)
	if err != nil {
		return nil, nil, err
	}
	entries, err := (&consensusWAL{rows: table{s.database, walPrefix}, getCommittedHeight: s.blocks.Height}).readEntries()
	if err != nil {
		return nil, nil, err
	}
	tally := prevoteTally{chainID: chainID, validators: validators, prevotes: map[prevoteGroup]*types.Commit{}}
	for {
		entry, err := entries.Decode()
		if errors.Is(err, io.EOF) {
			return tally.listQuorums(), parts, nil
		} else if err != nil {
			return nil, nil, fmt.Errorf("read the consensus log of height=%d: %w", height, err)
		}
		queued, _ := unwrapEntry(entry.Msg)
		switch message := queued.Msg.(type) {
		case *consensus.BlockPartMessage:
			parts = append(parts, message.Part)
		case *consensus.VoteMessage:
			if message.Vote.Height == height {
				tally.addVote(message.Vote)
			}
		}
	}
}

type prevoteGroup struct {
	round   int32
	blockID string
}

// prevoteTally counts conflicting prevotes too, unlike a types.VoteSet.
type prevoteTally struct {
	chainID    string
	validators *types.ValidatorSet
	prevotes   map[prevoteGroup]*types.Commit
}

// addVote verifies vote, because a log of the first release holds every message that arrived.
func (t prevoteTally) addVote(vote *types.Vote) {
	_, voter := t.validators.GetByIndex(vote.ValidatorIndex)
	if vote.Type != cometpb.PrevoteType || !vote.BlockID.IsComplete() || voter == nil || vote.Verify(t.chainID, voter.PubKey) != nil {
		return
	}
	group := prevoteGroup{vote.Round, vote.BlockID.Key()}
	if t.prevotes[group] == nil {
		absent := slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, t.validators.Size())
		t.prevotes[group] = &types.Commit{Height: vote.Height, Round: vote.Round, BlockID: vote.BlockID, Signatures: absent}
	}
	t.prevotes[group].Signatures[vote.ValidatorIndex] = vote.CommitSig()
}

func (t prevoteTally) listQuorums() []*types.Commit {
	latestFirst := slices.SortedFunc(maps.Values(t.prevotes), func(a, b *types.Commit) int { return cmp.Compare(b.Round, a.Round) })
	return slices.DeleteFunc(latestFirst, func(prevotes *types.Commit) bool {
		_, err := selectPrecommits(prevotes)
		return err != nil
	})
}

// joinParts returns the encoded block that header names, or nil if candidates lacks a part of it.
func joinParts(header types.PartSetHeader, candidates []*types.Part) (encoded []byte) {
	parts := types.NewPartSetFromHeader(header)
	for _, part := range candidates {
		_, _ = parts.AddPart(part) // It fails for a part of another block.
	}
	if !parts.IsComplete() {
		return nil
	}
	for index := range int(parts.Total()) {
		encoded = append(encoded, parts.GetPart(index).Bytes...)
	}
	return encoded
}
