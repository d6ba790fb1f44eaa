package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ErrFork reports two valid proofs that no single chain gives. Validators that have lost their state
// can sign such a second chain.
var ErrFork = errors.New("two proofs belong to different chains")

// CheckBlockOrder checks that two verified blocks can belong to one chain. A lower height alone may
// come from a lagging node, but on one chain the time increases with the height. known may be nil.
func CheckBlockOrder(known, received *pb.BlockHeader) error {
	if known == nil {
		return nil
	}
	heightOrder := cmp.Compare(received.Height, known.Height)
	timeOrder := cmp.Compare(received.TimeUnixNs, known.TimeUnixNs)
	isConsistent := heightOrder*timeOrder >= 0
	if heightOrder == 0 {
		isConsistent = timeOrder == 0 && bytes.Equal(received.DataHash, known.DataHash) &&
			bytes.Equal(received.AppHash, known.AppHash)
	}
	if isConsistent {
		return nil
	}
	return fmt.Errorf("%w: got a block with height=%d time_unix_ns=%d, but hold another with height=%d time_unix_ns=%d",
		ErrFork, received.Height, received.TimeUnixNs, known.Height, known.TimeUnixNs)
}

// BuildBlockEvidence adds the validators' keys to a block that the LightClient has verified.
func (l *LightClient) BuildBlockEvidence(block *pb.SignedBlock) *pb.BlockEvidence {
	return &pb.BlockEvidence{Block: block, ConsensusKeys: l.ListConsensusKeys(block.Header.Height)}
}

// ListConsensusKeys returns the set that is trusted for height, by validator index. The caller must not modify it.
func (l *LightClient) ListConsensusKeys(height uint64) [][]byte { return l.findSet(height).keys }

// HashBlock returns the hash that the precommits of a block sign.
func HashBlock(chain *protocol.Chain, header *pb.BlockHeader) (protocol.Hash, error) {
	return hashBlockHeader(chain.ID(), header)
}

// UntrustedSignersError reports a block with a valid quorum that includes too few trusted keys.
type UntrustedSignersError struct {
	height      uint64
	signers     map[string]bool
	trustedKeys [][]byte
}

func (e *UntrustedSignersError) Error() string {
	return fmt.Sprintf("block height=%d has trusted_signer_count=%d, at most a third of validator_count=%d",
		e.height, e.CountSigners(e.trustedKeys), len(e.trustedKeys))
}

// CountSigners returns the number of keys that have signed the block.
func (e *UntrustedSignersError) CountSigners(keys [][]byte) (signerCount int) {
	for _, key := range keys {
		if e.signers[string(key)] {
			signerCount++
		}
	}
	return signerCount
}

// CheckBlockEvidence checks that a quorum of the evidence's keys has signed its block, and that the
// signers include more than a third of trustedKeys. One of those is honest, so the block is committed.
// If only that last condition fails, the error is an *UntrustedSignersError.
func CheckBlockEvidence(chain *protocol.Chain, evidence *pb.BlockEvidence, trustedKeys [][]byte) error {
	keys, block := evidence.GetConsensusKeys(), evidence.GetBlock()
	if len(keys) == 0 || len(keys) > protocol.MaxValidators {
		return fmt.Errorf("consensus_key_count=%d is outside [1, %d]", len(keys), protocol.MaxValidators)
	}
	for _, key := range keys {
		if err := protocol.CheckLength("consensus_key", key, protocol.PublicKeySize); err != nil {
			return err
		}
	}
	set := newValidatorSet(1, keys)
	headerHash, err := set.checkHeader(chain.ID(), block.GetHeader())
	if err != nil {
		return err
	}
	if err := set.checkPrecommits(chain, block, headerHash); err != nil {
		return err
	}
	signers := map[string]bool{}
	for _, precommit := range block.Precommits {
		signers[string(set.keys[precommit.GetValidatorIndex()])] = true
	}
	untrusted := &UntrustedSignersError{height: block.Header.Height, signers: signers, trustedKeys: trustedKeys}
	if 3*untrusted.CountSigners(trustedKeys) <= len(trustedKeys) {
		return untrusted
	}
	return nil
}
