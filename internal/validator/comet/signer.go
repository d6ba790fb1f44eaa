package comet

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/crypto"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// errNotSigning marks the refusals that are part of a normal start.
var errNotSigning = errors.New("not signing yet")

// SignerOptions configures a Signer.
type SignerOptions struct {
	ChainID string
	Key     *protocol.PrivateKey
	Store   *Store
	// PositionPath names the file in FS that holds a second copy of the signing position.
	FS           vfs.FS
	PositionPath string
	// IsFirstStart states that Key has never signed, so that it may sign at height 1. The caller
	// must durably delete its source of that statement before consensus runs.
	IsFirstStart bool
	Logger       *slog.Logger
}

// Signer is a types.PrivValidator that never signs two messages for one position, nor a prevote
// against its lock, whatever CometBFT has forgotten. Each vote waits for one sync of the database's
// log, which must report damage to synced records.
//
// A Signer that has lost its state, or learns of a signature that the state lacks, signs only above
// a block that holds the result of GetNonce.
type Signer struct {
	chainID  string
	key      crypto.PrivKey
	address  crypto.Address
	database *database
	logger   *slog.Logger
	// lostProposal is the position that the previous process could sign without a record.
	lostProposal signingPosition
	// isReleased reports whether a round above the lock's, up to round, has a quorum of prevotes
	// for anything but the locked block.
	isReleased func(lock blockLock, round int32) bool

	mutex sync.Mutex
	// highest holds the highest position at which the key is known to have signed.
	highest  *positionFile
	surveyed *pb.SignedBlock
	// finalizedHeight is the highest height that the survey excludes from signing.
	finalizedHeight int64
	// state is nil while the validator may have signed messages that it has no record of.
	state *signingState
	// refusal, once set, is the answer to every request.
	refusal error
}

// OpenSigner returns a Signer, which the caller must close.
func OpenSigner(options SignerOptions) (*Signer, error) {
	key := convertPrivateKey(options.Key)
	highest, err := openPositionFile(options.FS, options.PositionPath)
	if err != nil {
		return nil, err
	}
	s := &Signer{
		chainID: options.ChainID, key: key, address: key.PubKey().Address(), database: options.Store.database,
		logger: options.Logger, highest: highest, isReleased: func(blockLock, int32) bool { return false },
	}
	if err := s.loadState(options.IsFirstStart); err != nil {
		return nil, errors.Join(fmt.Errorf("load signing state: %w", err), s.Close())
	}
	return s, nil
}

func (s *Signer) loadState(isFirstStart bool) error {
	encoded, err := s.database.get([]byte(signingStateKey))
	if err != nil {
		return err
	}
	switch {
	case encoded != nil:
		s.state, err = decodeSigningState(encoded)
	case isFirstStart:
		err = s.saveState(&signingState{})
	}
	if err != nil {
		return err
	}
	if s.state.hasPosition() {
		s.lostProposal = s.state.getReservedProposal()
	}
	return s.observeSignature(s.highest.position)
}

// Close releases the position file.
func (s *Signer) Close() error { return s.highest.close() }

// GetPubKey implements types.PrivValidator.
func (s *Signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

// SignVote implements types.PrivValidator.
func (s *Signer) SignVote(chainID string, vote *cometpb.Vote) (err error) {
	s.allowSurveyedHeight(vote)
	vote.Signature, err = s.signMessage(signingRequest{
		position:  signingPosition{vote.Height, vote.Round, int32(vote.Type)},
		blockHash: vote.BlockID.Hash,
		timestamp: &vote.Timestamp,
		encode:    func() []byte { return types.VoteSignBytes(chainID, vote) },
	})
	return err
}

// SignProposal implements types.PrivValidator.
func (s *Signer) SignProposal(chainID string, proposal *cometpb.Proposal) (err error) {
	proposal.Signature, err = s.signMessage(signingRequest{
		position:  signingPosition{proposal.Height, proposal.Round, stepProposal},
		timestamp: &proposal.Timestamp,
		encode:    func() []byte { return types.ProposalSignBytes(chainID, proposal) },
	})
	return err
}

type signingRequest struct {
	position  signingPosition
	blockHash []byte
	// timestamp points into the message that encode returns.
	timestamp *time.Time
	encode    func() []byte
}

func (s *Signer) signMessage(request signingRequest) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkEnabled(request.position); err != nil {
		return nil, err
	}
	if request.position.compareTo(s.state.signingPosition) <= 0 {
		return s.repeatSignature(request)
	}
	lock, err := s.computeNextLock(request)
	if err != nil {
		return nil, err
	}
	next := &signingState{signingPosition: request.position, Time: *request.timestamp, Message: request.encode(), Lock: lock, RecordsLock: true}
	// A proposal reserves nothing, since it may have no record itself.
	if s.state.Step != stepProposal && request.position == s.state.getReservedProposal() {
		s.state = next
	} else if err := s.saveState(next); err != nil {
		return nil, err
	}
	return s.key.Sign(next.Message)
}

func (s *Signer) checkEnabled(position signingPosition) error {
	switch {
	case s.refusal != nil:
		return s.refusal
	case position.Height <= s.finalizedHeight:
		return fmt.Errorf("%w: catching up to height=%d", errNotSigning, s.finalizedHeight)
	case s.state == nil, !s.state.hasPosition() && position.Height > 1:
		return fmt.Errorf("%w: waiting for a block with the startup nonce", errNotSigning)
	case position == s.lostProposal:
		return fmt.Errorf("%w: the previous process may have proposed at height=%d", errNotSigning, position.Height)
	}
	return nil
}

// repeatSignature signs the latest message again, with its timestamp, if CometBFT asks for it after a crash.
func (s *Signer) repeatSignature(request signingRequest) ([]byte, error) {
	*request.timestamp = s.state.Time
	if !bytes.Equal(request.encode(), s.state.Message) {
		return nil, fmt.Errorf("message at position=%+v could conflict with the signature at position=%+v",
			request.position, s.state.signingPosition)
	}
	return s.key.Sign(s.state.Message)
}

// computeNextLock returns the lock that holds once request is signed, or an error if the current one forbids that.
func (s *Signer) computeNextLock(request signingRequest) (*blockLock, error) {
	position, lock := request.position, s.state.Lock
	switch {
	case position.Step == stepPrecommit && len(request.blockHash) > 0:
		return &blockLock{Round: position.Round, BlockHash: request.blockHash}, nil
	case lock == nil || position.Height > s.state.Height:
		return nil, nil
	case position.Step != stepPrevote || bytes.Equal(request.blockHash, lock.BlockHash):
		return lock, nil
	case s.isReleased(*lock, position.Round):
		return nil, nil
	}
	// A nil prevote is refused too, because a quorum of those releases the other validators' locks.
	return nil, fmt.Errorf("prevote for block_hash=%X at position=%+v violates the lock on block_hash=%X of round=%d",
		request.blockHash, position, lock.BlockHash, lock.Round)
}

// saveState disables signing if it fails, because the disk may then hold either state.
func (s *Signer) saveState(state *signingState) (err error) {
	defer func() {
		if err != nil {
			s.refusal = err
		}
	}()
	s.state = state
	if err := writeSigningState(s.database, state); err != nil {
		return err
	}
	if state == nil {
		return nil
	}
	return s.highest.raise(state.signingPosition)
}

// ObserveSurvey takes the highest block of the other validators, or nil, and their results of
// Store.GetLatestPrecommit for this key. It excludes the heights up to that of latest: CometBFT votes
// on old heights while it catches up, which after a rollback would contradict its earlier votes.
func (s *Signer) ObserveSurvey(latest *pb.SignedBlock, precommits [][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height := int64(latest.GetHeader().GetHeight()); height > s.finalizedHeight {
		s.surveyed = latest
		s.finalizedHeight = height
	}
	for _, encoded := range precommits {
		vote, err := decodeVote(encoded)
		if err != nil || vote.Verify(s.chainID, s.key.PubKey()) != nil {
			continue
		}
		if err := s.observeSignature(signingPosition{vote.Height, vote.Round, int32(vote.Type)}); err != nil {
			return err
		}
	}
	return nil
}

// allowSurveyedHeight lets a validator that has reached the surveyed block's height vote on it, unless
// that block or an earlier one reveals a rollback. The only holder of the block's commit may have
// failed, so it can need votes again. Earlier blocks cannot, since its signers hold them.
func (s *Signer) allowSurveyedHeight(vote *cometpb.Vote) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state == nil || uint64(vote.Height) != s.surveyed.GetHeader().GetHeight() {
		return
	}
	committed := signingPosition{vote.Height, int32(s.surveyed.ConsensusRound), stepPrecommit}
	isOwn := func(precommit *pb.Precommit) bool { return precommit.ValidatorIndex == uint32(vote.ValidatorIndex) }
	if committed.compareTo(s.state.signingPosition) <= 0 || !slices.ContainsFunc(s.surveyed.Precommits, isOwn) {
		s.finalizedHeight = vote.Height - 1
	}
}

func (s *Signer) observeCommit(commit *types.Commit) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOwn := func(signature types.CommitSig) bool { return bytes.Equal(signature.ValidatorAddress, s.address) }
	if !slices.ContainsFunc(commit.Signatures, isOwn) {
		return nil
	}
	return s.observeSignature(signingPosition{commit.Height, commit.Round, stepPrecommit})
}

// observeSignature takes a position at which the key has signed, and discards a state that is older.
func (s *Signer) observeSignature(position signingPosition) error {
	if err := s.highest.raise(position); err != nil {
		return err
	}
	if s.state == nil || position.compareTo(s.state.signingPosition) <= 0 {
		return nil
	}
	s.logger.Warn("signing state is stale: the disk was rolled back or damaged, or another process has this key",
		"signed_height", position.Height, "state_height", s.state.Height)
	return s.saveState(nil)
}

// GetNonce returns nil if the Signer has its state, and otherwise a nonce drawn after that was lost.
// The nonce is durable: a new key gets power through it, and the chain may then need the key's votes
// before it can include a second nonce.
func (s *Signer) GetNonce() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state.hasPosition() {
		return nil, nil
	}
	nonce, err := s.database.get([]byte(nonceKey))
	if nonce != nil || err != nil {
		return nonce, err
	}
	nonce = make([]byte, protocol.NonceSize)
	rand.Read(nonce)
	return nonce, s.database.setDurably([]byte(nonceKey), nonce)
}

// ResumeAbove takes the height of a block that holds the result of GetNonce. No forgotten signature
// can be above it, because that block did not exist when the nonce was drawn.
func (s *Signer) ResumeAbove(height uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state.hasPosition() {
		return nil
	}
	if s.highest.position.Height > int64(height) {
		// The disk was rolled back to a nonce that has been used. This deletes it.
		return s.saveState(nil)
	}
	s.logger.Info("signing enabled", "nonce_height", height)
	return s.saveState(&signingState{signingPosition: signingPosition{Height: int64(height), Round: math.MaxInt32}})
}

// HasState reports whether the Signer can sign above height 1 without a nonce.
func (s *Signer) HasState() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.hasPosition()
}

// HasLostState reports whether the Signer signs nothing without a nonce, not even at height 1.
func (s *Signer) HasLostState() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state == nil
}

// DisableSigning makes cause the answer to every later request.
func (s *Signer) DisableSigning(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = cause
}
