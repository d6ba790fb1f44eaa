package validator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cometbft/cometbft/crypto"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// errNotSigning marks the refusals that are part of a normal start.
var errNotSigning = errors.New("not signing yet")

// signingPosition orders a validator's signatures. Step is 0 for a proposal, and otherwise the
// vote's type: 1 for a prevote and 2 for a precommit.
type signingPosition struct {
	Height      int64
	Round, Step int32
}

func (p signingPosition) compareTo(other signingPosition) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round), cmp.Compare(p.Step, other.Step))
}

// getReservedProposal returns the first position of the next height. A record of p also stands for a
// proposal there, which therefore needs no fsync and is refused after a restart.
func (p signingPosition) getReservedProposal() signingPosition {
	return signingPosition{Height: p.Height + 1}
}

// signingState describes the latest signature.
type signingState struct {
	signingPosition
	Time    time.Time
	Message []byte
}

// signer is a types.PrivValidator that never signs two messages for one position, not even after
// the loss of its disk. It needs one fsync per vote; CometBFT's FilePV would need a second one
// for its directory.
type signer struct {
	key     crypto.PrivKey
	address crypto.Address
	archive archive
	logger  *slog.Logger
	// surveyed is the result of fetchHighestBlock. It is set before consensus starts.
	surveyed *pb.SignedBlock
	// lostProposal is the position that the previous process could sign without a record.
	lostProposal signingPosition

	mutex sync.Mutex
	// finalizedHeight is the highest height that the survey excludes from signing.
	finalizedHeight int64
	// state is nil while the validator may have signed messages that it has no record of.
	state *signingState
	// refusal, once set, is the answer to every request.
	refusal error
}

func openSigner(key *protocol.PrivateKey, records archive, logger *slog.Logger) (*signer, error) {
	s := &signer{key: convertPrivateKey(key), archive: records, logger: logger}
	s.address = s.key.PubKey().Address()
	encoded, closer, err := records.Get([]byte(signingStateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return s, nil
	} else if err != nil {
		return nil, err
	}
	if err = errors.Join(json.Unmarshal(encoded, &s.state), closer.Close()); s.state != nil {
		s.lostProposal = s.state.getReservedProposal()
	}
	return s, err
}

func (s *signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s *signer) SignVote(chainID string, vote *cometpb.Vote) (err error) {
	position := signingPosition{vote.Height, vote.Round, int32(vote.Type)}
	s.allowSurveyedHeight(vote)
	vote.Signature, err = s.signMessage(position, &vote.Timestamp, func() []byte { return types.VoteSignBytes(chainID, vote) })
	return err
}

func (s *signer) SignProposal(chainID string, proposal *cometpb.Proposal) (err error) {
	position := signingPosition{Height: proposal.Height, Round: proposal.Round}
	proposal.Signature, err = s.signMessage(position, &proposal.Timestamp, func() []byte { return types.ProposalSignBytes(chainID, proposal) })
	return err
}

// observeSurvey excludes the heights up to that of latest. CometBFT votes on old heights while it
// catches up, which after a rollback of the disk would contradict its earlier votes.
func (s *signer) observeSurvey(latest *pb.SignedBlock) {
	s.surveyed, s.finalizedHeight = latest, int64(latest.GetHeader().GetHeight())
}

// allowSurveyedHeight lets a validator that has reached the surveyed block's height vote on it, unless
// that block or an earlier one reveals a rollback. The only holder of the block's commit may have
// failed, so it can need votes again. Earlier blocks cannot, since its signers hold them.
func (s *signer) allowSurveyedHeight(vote *cometpb.Vote) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state == nil || uint64(vote.Height) != s.surveyed.GetHeader().GetHeight() {
		return
	}
	committed := signingPosition{vote.Height, int32(s.surveyed.ConsensusRound), int32(cometpb.PrecommitType)}
	isOwn := func(precommit *pb.Precommit) bool { return precommit.ValidatorIndex == uint32(vote.ValidatorIndex) }
	if committed.compareTo(s.state.signingPosition) <= 0 || !slices.ContainsFunc(s.surveyed.Precommits, isOwn) {
		s.finalizedHeight = vote.Height - 1
	}
}

// signMessage repeats the latest signature, with its timestamp, if CometBFT asks again after a crash.
func (s *signer) signMessage(position signingPosition, timestamp *time.Time, encodeMessage func() []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.refusal != nil:
		return nil, s.refusal
	case position.Height <= s.finalizedHeight:
		return nil, fmt.Errorf("%w: catching up to height=%d", errNotSigning, s.finalizedHeight)
	case s.state == nil && position.Height > 1:
		// Before the first block, no block can hold a nonce.
		return nil, fmt.Errorf("%w: waiting for a block with the startup nonce", errNotSigning)
	case position == s.lostProposal:
		return nil, fmt.Errorf("%w: the previous process may have proposed at height=%d", errNotSigning, position.Height)
	case s.state != nil && s.state.Step != 0 && position == s.state.getReservedProposal():
		// A proposal reserves nothing, since it may have no record itself.
		s.state = &signingState{position, *timestamp, encodeMessage()}
	case s.state == nil || position.compareTo(s.state.signingPosition) > 0:
		if err := s.saveState(&signingState{position, *timestamp, encodeMessage()}); err != nil {
			return nil, err
		}
	default:
		if *timestamp = s.state.Time; !bytes.Equal(encodeMessage(), s.state.Message) {
			return nil, fmt.Errorf("message at position=%+v could conflict with the signature at position=%+v", position, s.state.signingPosition)
		}
	}
	return s.key.Sign(s.state.Message)
}

func (s *signer) saveState(state *signingState) error {
	encoded, err := json.Marshal(state)
	if err == nil {
		err = s.archive.Set([]byte(signingStateKey), encoded, pebble.Sync)
	}
	s.state, s.refusal = state, cmp.Or(s.refusal, err)
	return err
}

// observeCommit discards the state if the commit holds a later signature of this validator.
func (s *signer) observeCommit(commit *types.Commit) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := signingPosition{commit.Height, commit.Round, int32(cometpb.PrecommitType)}
	isOwn := func(signature types.CommitSig) bool { return bytes.Equal(signature.ValidatorAddress, s.address) }
	if s.state == nil || position.compareTo(s.state.signingPosition) <= 0 || !slices.ContainsFunc(commit.Signatures, isOwn) {
		return nil
	}
	s.logger.Warn("signing state is stale: the disk was rolled back, or another process has this key", "signed_height", commit.Height, "state_height", s.state.Height)
	return s.saveState(nil)
}

// resumeAbove takes the height of a block that holds a nonce drawn after the state was lost. No
// forgotten signature can be above it, because that block did not exist then.
func (s *signer) resumeAbove(height uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != nil {
		return nil
	}
	s.logger.Info("signing enabled", "nonce_height", height)
	return s.saveState(&signingState{signingPosition: signingPosition{Height: int64(height), Round: math.MaxInt32}})
}

func (s *signer) hasState() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state != nil
}

func (s *signer) disableSigning(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = cause
}
