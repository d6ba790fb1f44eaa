package verify

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// HashRecovery returns what the members sign for the base with baseHash. It ignores has_prevotes, since a
// base is the same block whichever quorum is known of it.
func HashRecovery(chain *protocol.Chain, baseHash protocol.Hash, certificate *pb.RecoveryCertificate) protocol.Hash {
	return chain.Hash(protocol.DomainRecovery, baseHash[:], certificate.NextValidatorsHash, certificate.StateRoot)
}

// HashConsensusKeys returns the validators_hash of a set.
func HashConsensusKeys(keys [][]byte) protocol.Hash {
	return hashValidatorKeys(sortValidatorKeys(keys))
}

// CheckMembers returns the operators that proof shows against a block's app_hash, which must be all of them.
func CheckMembers(chain *protocol.Chain, header *pb.BlockHeader, proof *pb.RangeProof) (members []*pb.Operator, err error) {
	isComplete, err := CheckRange(chain, header.AppHash, protocol.TableOperators.Range(), proof)
	if err != nil {
		return nil, err
	}
	if !isComplete {
		return nil, errors.New("the proof of the members is incomplete")
	}
	for _, row := range proof.GetRows() {
		member := &pb.Operator{}
		if err := proto.Unmarshal(row.Value, member); err != nil {
			return nil, fmt.Errorf("decode ledger row key=%q: %w", row.Key, err)
		}
		members = append(members, member)
	}
	return members, nil
}

// checkCertificate trusts the block's app_hash, so the caller must verify the validators' votes too.
// Honest validators prevote only a block whose app_hash is their own.
func checkCertificate(chain *protocol.Chain, block *pb.SignedBlock, headerHash protocol.Hash) error {
	certificate := block.Recovery
	if err := errors.Join(
		protocol.CheckLength("next_validators_hash", certificate.NextValidatorsHash, protocol.HashSize),
		protocol.CheckLength("state_root", certificate.StateRoot, protocol.HashSize),
	); err != nil {
		return err
	}
	members, err := CheckMembers(chain, block.Header, certificate.Members)
	if err != nil {
		return err
	}
	if len(certificate.Signatures) != len(members) {
		return fmt.Errorf("signatures has %d entries, expected member_count=%d", len(certificate.Signatures), len(members))
	}
	hash, signerCount := HashRecovery(chain, headerHash, certificate), 0
	for index, signature := range certificate.Signatures {
		if len(signature) == 0 {
			continue
		}
		if !protocol.VerifySignature(members[index].PublicKey, hash, signature) {
			return fmt.Errorf("invalid signature of operator=%.80q for recovery_hash=%s", members[index].Name, hash)
		}
		signerCount++
	}
	if 3*signerCount <= 2*len(members) {
		return fmt.Errorf("signer_count=%d, expected more than two thirds of member_count=%d", signerCount, len(members))
	}
	return nil
}

// CheckPrevotes checks that the signatures in block.Precommits are a quorum of prevotes. That shows the block
// to be valid, but not final.
func (l *LightClient) CheckPrevotes(block *pb.SignedBlock) error {
	set := l.findSet(block.GetHeader().GetHeight())
	headerHash, err := set.checkHeader(l.chain.ID(), block.GetHeader())
	if err != nil {
		return err
	}
	var batch protocol.SignatureBatch
	if err := set.addVotes(&batch, l.chain.ID(), prevoteMessageType, block, headerHash); err != nil {
		return err
	}
	return verifyVotes(&batch, l.chain.ID(), block)
}

func isRecovery(change *pb.ValidatorSetChange) bool { return change.GetBlock().GetRecovery() != nil }

func (s *validatorSet) isRecovered() bool { return isRecovery(s.change) }

// supersedes reports whether s is recovered from the very block that named known as the next set.
func (s *validatorSet) supersedes(known *validatorSet) bool {
	return s.isRecovered() && !known.isRecovered() && s.changeHash == known.changeHash
}

func (l *LightClient) raiseHighest(header *pb.BlockHeader) {
	for highest := l.highest.Load(); header.Height > highest.GetHeight(); highest = l.highest.Load() {
		l.highest.CompareAndSwap(highest, header)
	}
}

// checkHighestIsKept takes the history that results from changes.
func (l *LightClient) checkHighestIsKept(merged setHistory, changes []*pb.ValidatorSetChange) error {
	highest := l.highest.Load()
	if highest == nil || !slices.ContainsFunc(changes, isRecovery) {
		return nil
	}
	if _, err := merged.findSet(highest.Height).checkHeader(l.chain.ID(), highest); err != nil {
		// The cause is not wrapped, because no further change can resolve it.
		return fmt.Errorf("%w: a recovery discards the verified block at height=%d: %s", ErrFork, highest.Height, err.Error())
	}
	return nil
}
