package verify

import (
	"errors"
	"fmt"
	"math"
	"sort"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// errGapAfterChanges reports valid changes whose last set is not the one that signed the next known change.
var errGapAfterChanges = errors.New("the changes between them are missing")

// setHistory is immutable. Its sets ascend by firstHeight, starting with the genesis set.
//
// A history can lack changes without any sign of it: if the sets were A, B, A and C, then A has signed
// the change to C. So changes are identified by height and never by position, and can be inserted later.
type setHistory []*validatorSet

func (h setHistory) findSet(height uint64) *validatorSet {
	return h[sort.Search(len(h)-1, func(index int) bool { return h[index+1].firstHeight > height })]
}

// listChangesBelow returns the changes that lead to the set of height.
func (h setHistory) listChangesBelow(height uint64) (changes []*pb.ValidatorSetChange) {
	for _, set := range h[1:] {
		if set.firstHeight <= height {
			changes = append(changes, set.change)
		}
	}
	return changes
}

// appendSets appends sets whose changes have been verified. It modifies h, which must not be shared yet.
func (h setHistory) appendSets(sets ...*validatorSet) (setHistory, error) {
	for _, set := range sets {
		last := h[len(h)-1]
		if !last.hash.Equal(set.change.Block.Header.ValidatorsHash) {
			return nil, last.describeConflict(set)
		}
		h[len(h)-1] = last.withSuccessor(set)
		h = append(h, set)
	}
	return h, nil
}

// mergeChanges verifies changes, which ascend by height, and returns history with those that it lacked.
func (l *LightClient) mergeChanges(history setHistory, changes []*pb.ValidatorSetChange) (merged setHistory, err error) {
	if len(changes) == 0 {
		return history, nil
	}
	merged = setHistory{history[0]}
	known := history[1:]
	for _, change := range changes {
		height := change.GetBlock().GetHeader().GetHeight()
		earlierCount := sort.Search(len(known), func(index int) bool { return known[index].firstHeight > height })
		if merged, err = merged.appendSets(known[:earlierCount]...); err != nil {
			return nil, err
		}
		known = known[earlierCount:]
		signers := merged[len(merged)-1]
		if len(known) > 0 {
			// Otherwise retired keys could insert a set that signs blocks with a current time.
			signers = signers.withSuccessor(known[0])
		}
		set, err := l.deriveSet(signers, change)
		if err != nil {
			return nil, err
		}
		if len(known) > 0 && known[0].firstHeight == set.firstHeight {
			if known[0].hash == set.hash {
				set = known[0]
			} else if !set.supersedes(known[0]) {
				return nil, set.describeConflict(known[0])
			}
			known = known[1:]
		}
		if merged, err = merged.appendSets(set); err != nil {
			return nil, err
		}
	}
	if merged, err = merged.appendSets(known...); err != nil {
		return nil, fmt.Errorf("%w, or %w", err, errGapAfterChanges)
	}
	return merged, nil
}

func (l *LightClient) deriveSet(previous *validatorSet, change *pb.ValidatorSetChange) (_ *validatorSet, err error) {
	if count := len(change.GetConsensusKeys()); count > protocol.MaxValidators {
		return nil, fmt.Errorf("validator-set change has %d consensus_keys, more than max_validators=%d", count, protocol.MaxValidators)
	}
	if err := l.checkBlock(previous, change.GetBlock()); err != nil {
		return nil, fmt.Errorf("validator-set change: %w", err)
	}
	header := change.Block.Header
	nextValidatorsHash := header.NextValidatorsHash
	if certificate := change.Block.Recovery; certificate != nil {
		nextValidatorsHash = certificate.NextValidatorsHash
	}
	if previous.hash.Equal(nextValidatorsHash) {
		return nil, fmt.Errorf("validator-set change: block height=%d keeps its validator set", header.Height)
	}
	set := newValidatorSet(header.Height+1, change.ConsensusKeys)
	if !set.hash.Equal(nextValidatorsHash) {
		return nil, fmt.Errorf("validator-set change at height=%d: consensus_keys have hash=%s, expected next_validators_hash=%x",
			header.Height, set.hash, nextValidatorsHash)
	}
	set.change = protocol.CloneKnownFields(change)
	set.changeHash, err = hashBlockHeader(l.chain.ID(), header)
	return set, err
}

// AddValidatorSetChange is AddValidatorSetChanges for one change.
func (l *LightClient) AddValidatorSetChange(change *pb.ValidatorSetChange) error {
	return l.AddValidatorSetChanges([]*pb.ValidatorSetChange{change})
}

// AddValidatorSetChanges trusts the set that each change names for the heights above its block, which
// the set trusted for that height must have signed. The changes ascend by height, and known ones have
// no effect. Those below a known change must lead to the set that signed it. After an error, none is added.
// A recovery that discards a result of ResolveBlock is an ErrFork.
func (l *LightClient) AddValidatorSetChanges(changes []*pb.ValidatorSetChange) error {
	l.mergeMutex.Lock()
	defer l.mergeMutex.Unlock()
	merged, err := l.mergeChanges(*l.history.Load(), changes)
	if err != nil {
		return err
	}
	if err := l.checkHighestIsKept(merged, changes); err != nil {
		return err
	}
	l.history.Store(&merged)
	return nil
}

// AddChangePages adds the changes from minHeight on, until isDone holds or a page is empty. getPage
// returns the first changes at or above a height.
func (l *LightClient) AddChangePages(
	minHeight uint64, getPage func(minHeight uint64) ([]*pb.ValidatorSetChange, error), isDone func() bool,
) error {
	// A gap's changes can span several pages. Only verified ones are kept, which bounds the list.
	var pending []*pb.ValidatorSetChange
	var mergeErr error
	for !isDone() {
		page, err := getPage(minHeight)
		if err != nil {
			return fmt.Errorf("fetch validator-set changes from min_height=%d: %w", minHeight, err)
		}
		if len(page) == 0 {
			return mergeErr
		}
		if height := page[0].GetBlock().GetHeader().GetHeight(); height < minHeight {
			return fmt.Errorf("validator-set change at height=%d is below min_height=%d", height, minHeight)
		}
		pending = append(pending, page...)
		mergeErr = l.AddValidatorSetChanges(pending)
		if mergeErr == nil {
			pending = nil
		} else if !errors.Is(mergeErr, errGapAfterChanges) {
			return mergeErr
		}
		minHeight = page[len(page)-1].Block.Header.Height + 1
	}
	return nil
}

// ListValidatorSetChanges returns the known changes, oldest first. The caller must not modify them.
func (l *LightClient) ListValidatorSetChanges() []*pb.ValidatorSetChange {
	return l.history.Load().listChangesBelow(math.MaxUint64)
}

// CheckChangeCount returns an error if the LightClient lacks a change that summary counts. The caller
// has proved summary against the block at height.
func (l *LightClient) CheckChangeCount(height uint64, summary *pb.LedgerSummary) error {
	var knownCount uint64
	for _, set := range (*l.history.Load())[1:] {
		if changeHeight := set.firstHeight - 1; changeHeight > summary.GetValidatorSetCountStartHeight() && changeHeight <= height {
			knownCount++
		}
	}
	if knownCount < summary.GetValidatorSetChangeCount() {
		return fmt.Errorf("block height=%d proves validator_set_change_count=%d, but only %d changes are known",
			height, summary.ValidatorSetChangeCount, knownCount)
	}
	return nil
}
