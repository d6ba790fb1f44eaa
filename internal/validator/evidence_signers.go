package validator

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// checkBlockEvidence verifies evidence against the validator set that follows the latest block, or else against
// a former set: a second chain may have replaced the keys that signed the first. budget may be nil.
func (a archive) checkBlockEvidence(directory *nodedir.Directory, evidence *pb.BlockEvidence, budget *ratelimit.Bucket) error {
	minTime := directory.Config.Validator.MinEvidenceTimeUnixSeconds
	if blockTime := verify.GetBlockTime(evidence.GetBlock()).Unix(); blockTime < minTime {
		return fmt.Errorf("block time_unix_s=%d precedes min_evidence_time_unix_s=%d", blockTime, minTime)
	}
	currentKeys, err := a.blocks.LoadConsensusKeys(a.blocks.GetHeight() + 1)
	if err != nil {
		return err
	}
	err = verify.CheckBlockEvidence(protocol.NewChain(directory.Genesis.ChainId), evidence, currentKeys)
	untrusted, isUntrusted := errors.AsType[*verify.UntrustedSignersError](err)
	// Over a third of a small former set can be fewer than a third of the present validators.
	if !isUntrusted || 3*len(evidence.Block.Precommits) <= len(currentKeys) {
		return err
	}
	formerSets, err := a.listChangeBlocks(directory.Genesis)
	if err != nil {
		return err
	}
	if budget != nil {
		budget.Charge(len(formerSets))
	}
	for _, former := range formerSets {
		keys := former.ConsensusKeys
		if verify.GetBlockTime(former.Block).Unix() >= minTime && 3*untrusted.CountSigners(keys) > max(len(keys), len(currentKeys)) {
			return nil
		}
	}
	return untrusted
}

// listChangeBlocks returns the keys and the last block of each replaced validator set, oldest first.
func (a archive) listChangeBlocks(genesis *pb.Genesis) (blocks []*pb.BlockEvidence, err error) {
	registry, err := protocol.NewGenesisRegistry(genesis)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	for _, node := range registry.ListValidators() {
		keys = append(keys, node.Validator.ConsensusKey)
	}
	changes, err := a.listAllChanges()
	for _, change := range changes {
		blocks = append(blocks, &pb.BlockEvidence{Block: change.Block, ConsensusKeys: keys})
		keys = change.ConsensusKeys
	}
	return blocks, err
}
