package comet

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// precommitSaveInterval is the number of heights between saves of the index. A start rebuilds the
// rest from commits that are never pruned by then.
const precommitSaveInterval = protocol.MinRetainedBlocks

// precommitIndex holds each validator's latest precommit in any commit, also a pruned one. It proves
// a rollback to a validator that skips those commits by checkpoint sync.
type precommitIndex struct {
	mutex     sync.Mutex
	byAddress map[string]*types.Vote
}

func (i *precommitIndex) addVote(vote *types.Vote) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if latest := i.byAddress[string(vote.ValidatorAddress)]; latest == nil || latest.Height < vote.Height {
		i.byAddress[string(vote.ValidatorAddress)] = vote
	}
}

func (i *precommitIndex) addCommit(commit *types.Commit) {
	for index, signature := range commit.Signatures {
		if signature.BlockIDFlag != types.BlockIDFlagAbsent {
			i.addVote(commit.GetVote(int32(index)))
		}
	}
}

// GetLatestPrecommit returns an argument for the Signer.ObserveSurvey of consensusKey, or nil.
func (s *Store) GetLatestPrecommit(consensusKey protocol.PublicKey) ([]byte, error) {
	s.precommits.mutex.Lock()
	defer s.precommits.mutex.Unlock()
	vote := s.precommits.byAddress[deriveAddress(consensusKey[:])]
	if vote == nil {
		return nil, nil
	}
	return vote.ToProto().Marshal()
}

func (s *Store) loadPrecommits() error {
	s.precommits.byAddress = map[string]*types.Vote{}
	encoded, err := s.database.get([]byte(precommitsKey))
	if err != nil {
		return err
	}
	saved := &pb.ConsensusBatch{}
	if err := proto.Unmarshal(encoded, saved); err != nil {
		return fmt.Errorf("decode key=%q: %w", precommitsKey, err)
	}
	for _, message := range saved.Messages {
		vote, err := decodeVote(message.GetVote())
		if err != nil {
			return fmt.Errorf("decode a vote of key=%q: %w", precommitsKey, err)
		}
		s.precommits.addVote(vote)
	}
	for height := max(s.blocks.Height()-precommitSaveInterval, 1); height <= s.blocks.Height(); height++ {
		if commit := s.blocks.LoadSeenCommit(height); commit != nil {
			s.precommits.addCommit(commit)
		}
	}
	return nil
}

func (s *Store) indexPrecommits(commit *types.Commit) error {
	s.precommits.addCommit(commit)
	if commit.Height%precommitSaveInterval != 0 {
		return nil
	}
	// A replay passes old commits, whose validators may lack some that the index already holds.
	validators, err := s.states.LoadValidatorsFast(s.blocks.Height())
	if err != nil {
		return err
	}
	return s.savePrecommits(validators)
}

// savePrecommits forgets the keys outside validators.
func (s *Store) savePrecommits(validators *types.ValidatorSet) error {
	s.precommits.mutex.Lock()
	defer s.precommits.mutex.Unlock()
	saved := &pb.ConsensusBatch{}
	for address, vote := range s.precommits.byAddress {
		if !validators.HasAddress(vote.ValidatorAddress) {
			delete(s.precommits.byAddress, address)
			continue
		}
		message, err := encodeVote(vote.ToProto())
		if err != nil {
			return err
		}
		saved.Messages = append(saved.Messages, message)
	}
	return s.database.pebble.Set([]byte(precommitsKey), protocol.Marshal(saved), pebble.NoSync)
}
