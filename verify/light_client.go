package verify

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cachedBlockCount covers about half a minute of blocks, in 3 MB at 100 validators.
const cachedBlockCount = 256

// LightClient verifies proofs against the validator sets that follow from a genesis.
// It is safe for concurrent use.
type LightClient struct {
	chain  *protocol.Chain
	blocks *lru.Cache[protocol.Hash, *pb.SignedBlock]
	// blockMutexes, indexed by the first byte of a header hash, make concurrent callers wait for
	// one verification. If that copy is invalid, the next caller verifies its own.
	blockMutexes      [256]sync.Mutex
	verificationCount atomic.Uint64

	// anchorSets are the first sets, as the genesis file gives them.
	anchorSets []*validatorSet

	setsMutex sync.RWMutex
	// sets ascend by firstHeight, starting with the genesis set.
	sets []*validatorSet
}

// NewLightClient returns a LightClient that trusts the validators of genesis, and no
// validator-set changes that conflict with its trusted_changes.
func NewLightClient(genesis *pb.Genesis) (*LightClient, error) {
	registry, err := protocol.NewGenesisRegistry(genesis)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	for _, node := range registry.ListValidators() {
		keys = append(keys, node.Validator.ConsensusKey)
	}
	if len(keys) == 0 {
		return nil, errors.New("genesis has no validators")
	}
	blocks, err := lru.New[protocol.Hash, *pb.SignedBlock](cachedBlockCount)
	if err != nil {
		return nil, err
	}
	l := &LightClient{chain: protocol.NewChain(genesis.ChainId), blocks: blocks, sets: []*validatorSet{newValidatorSet(1, keys)}}
	for _, change := range genesis.TrustedChanges {
		if err := l.AddValidatorSetChange(change); err != nil {
			return nil, fmt.Errorf("genesis trusted_changes: %w", err)
		}
	}
	l.anchorSets = slices.Clone(l.sets)
	return l, nil
}

// ListValidatorSetChanges returns the known changes, oldest first. The caller must not modify them.
func (l *LightClient) ListValidatorSetChanges() []*pb.ValidatorSetChange {
	return l.findSet(math.MaxUint64).changes
}

// Chain returns the chain of the genesis.
func (l *LightClient) Chain() *protocol.Chain { return l.chain }

// VerificationCount returns the number of times that a block's signatures have been verified.
func (l *LightClient) VerificationCount() uint64 { return l.verificationCount.Load() }

// ResolveBlock returns a valid block with the same header as block, which the caller must not
// modify. Validators hold different precommits for one header; once one copy has been verified,
// ResolveBlock ignores the precommits of the others. Store and forward the result, not the argument.
func (l *LightClient) ResolveBlock(block *pb.SignedBlock) (*pb.SignedBlock, error) {
	return l.resolveBlock(l.findSet(block.GetHeader().GetHeight()), block)
}

// CheckBlock checks that block is valid as it is, including each of its precommits.
func (l *LightClient) CheckBlock(block *pb.SignedBlock) error {
	return l.checkBlock(l.findSet(block.GetHeader().GetHeight()), block)
}

// AddValidatorSetChange trusts the set that change names for the heights above its block. That
// block must be signed by the set already trusted for its height, so changes are added oldest
// first. Adding a known change has no effect.
func (l *LightClient) AddValidatorSetChange(change *pb.ValidatorSetChange) error {
	set, err := l.deriveSet(l.findSet(change.GetBlock().GetHeader().GetHeight()), change)
	if err != nil {
		return err
	}
	l.setsMutex.Lock()
	defer l.setsMutex.Unlock()
	index := len(set.changes)
	if index < len(l.sets) {
		return set.checkEqual(l.sets[index])
	}
	l.sets = append(l.sets[:index-1], l.sets[index-1].withSuccessor(set), set)
	return nil
}

// GetBlockTime returns the time in a block's header.
func GetBlockTime(block *pb.SignedBlock) time.Time {
	return time.Unix(0, block.GetHeader().GetTimeUnixNs())
}

func (l *LightClient) findSet(height uint64) *validatorSet {
	l.setsMutex.RLock()
	defer l.setsMutex.RUnlock()
	return l.sets[sort.Search(len(l.sets)-1, func(index int) bool { return l.sets[index+1].firstHeight > height })]
}

func (l *LightClient) deriveSet(previous *validatorSet, change *pb.ValidatorSetChange) (*validatorSet, error) {
	if count := len(change.GetConsensusKeys()); count > protocol.MaxValidators {
		return nil, fmt.Errorf("validator-set change has %d consensus_keys, more than max_validators=%d", count, protocol.MaxValidators)
	}
	if err := l.checkBlock(previous, change.GetBlock()); err != nil {
		return nil, fmt.Errorf("validator-set change: %w", err)
	}
	header := change.Block.Header
	if previous.hash.Equal(header.NextValidatorsHash) {
		return nil, fmt.Errorf("validator-set change: block height=%d keeps its validator set", header.Height)
	}
	set := newValidatorSet(header.Height+1, change.ConsensusKeys)
	if !set.hash.Equal(header.NextValidatorsHash) {
		return nil, fmt.Errorf("validator-set change at height=%d: consensus_keys have hash=%s, expected next_validators_hash=%x",
			header.Height, set.hash, header.NextValidatorsHash)
	}
	set.changes = slices.Clip(append(slices.Clip(previous.changes), protocol.CloneKnownFields(change)))
	return set, nil
}

func (l *LightClient) resolveBlock(set *validatorSet, block *pb.SignedBlock) (*pb.SignedBlock, error) {
	headerHash, err := set.checkHeader(l.chain.ID(), block.GetHeader())
	if err != nil {
		return nil, err
	}
	return l.loadOrVerifyBlock(set, block, headerHash)
}

func (l *LightClient) checkBlock(set *validatorSet, block *pb.SignedBlock) error {
	headerHash, err := set.checkHeader(l.chain.ID(), block.GetHeader())
	if err != nil {
		return err
	}
	verified, err := l.loadOrVerifyBlock(set, block, headerHash)
	if err != nil || hasSameCommit(block, verified) {
		return err
	}
	return l.verifyPrecommits(set, block, headerHash)
}

func (l *LightClient) loadOrVerifyBlock(set *validatorSet, block *pb.SignedBlock, headerHash protocol.Hash) (*pb.SignedBlock, error) {
	mutex := &l.blockMutexes[headerHash[0]]
	mutex.Lock()
	defer mutex.Unlock()
	if verified, found := l.blocks.Get(headerHash); found {
		return verified, nil
	}
	if err := l.verifyPrecommits(set, block, headerHash); err != nil {
		return nil, err
	}
	verified := protocol.CloneKnownFields(block)
	l.blocks.Add(headerHash, verified)
	return verified, nil
}

func (l *LightClient) verifyPrecommits(set *validatorSet, block *pb.SignedBlock, headerHash protocol.Hash) error {
	l.verificationCount.Add(1)
	return set.checkPrecommits(l.chain.ID(), block, headerHash)
}

// hasSameCommit compares every known field outside the header.
func hasSameCommit(a, b *pb.SignedBlock) bool {
	return a.ConsensusRound == b.ConsensusRound && a.PartCount == b.PartCount && bytes.Equal(a.PartsHash, b.PartsHash) &&
		slices.EqualFunc(a.Precommits, b.Precommits, func(a, b *pb.Precommit) bool {
			return a.GetValidatorIndex() == b.GetValidatorIndex() && bytes.Equal(a.GetSignature(), b.GetSignature()) &&
				a.GetTimeUnixNs() == b.GetTimeUnixNs() && a.GetTimeOffsetS() == b.GetTimeOffsetS()
		})
}
