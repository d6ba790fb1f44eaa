package validator

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Pruning runs on the consensus thread and may flush the state, so it handles many blocks at once.
const (
	blockPruningStep = 64
	indexPruningStep = 16 * blockPruningStep
)

// pruneHistory returns the height below which CometBFT may delete blocks, or 0. It keeps every
// block that a replay after a power loss needs, and the proofs of each runtime's latest rounds.
func (v *validator) pruneHistory(height uint64) (retainHeight uint64, err error) {
	retainedBlocks := v.directory.Config.Validator.RetainedBlocks
	if height%blockPruningStep != 0 || height <= retainedBlocks {
		return 0, nil
	}
	retainHeight = height - retainedBlocks
	if v.state.GetDurableNumber() < retainHeight {
		if err := v.state.Flush(); err != nil {
			return 0, err
		}
	}
	if err := v.archive.pruneRounds(retainHeight, height%indexPruningStep == 0, v.archive.loadCommitments); err != nil {
		return 0, err
	}
	return retainHeight, nil
}

// blockLoader returns nil for a block that is not stored.
type blockLoader func(height uint64) (*blockCommitments, error)

// pruneRounds prepares each runtime's rounds for the deletion of the blocks below retainHeight.
func (a archive) pruneRounds(retainHeight uint64, deletesRows bool, loadBlock blockLoader) (err error) {
	index, err := a.openIterator(protocol.NewPrefixRange([]byte(roundPrefix)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	for found := index.First(); found; {
		runtime, _, _ := bytes.Cut(index.Key()[len(roundPrefix):], []byte("/"))
		pruner := roundPruner{archive: a, index: index, runtime: string(runtime), retainHeight: retainHeight, loadBlock: loadBlock}
		end := getRuntimeRange(roundPrefix, pruner.runtime).End
		if found = index.SeekLT(end); !found {
			break
		}
		pruner.lastRound = decodeNumber(index.Key())
		if err := pruner.copyProofs(); err != nil {
			return err
		}
		if deletesRows {
			if err := pruner.deleteRows(); err != nil {
				return err
			}
		}
		found = index.SeekGE(end)
	}
	return nil
}

// roundPruner prunes the rounds of one runtime.
type roundPruner struct {
	archive
	index                   *pebble.Iterator
	loadBlock               blockLoader
	runtime                 string
	retainHeight, lastRound uint64
}

func (p roundPruner) getFirstRetainedRound() uint64 { return computeFirstRetainedRound(p.lastRound) }

func computeFirstRetainedRound(lastRound uint64) uint64 {
	return max(lastRound, protocol.RetainedRoundProofs) - protocol.RetainedRoundProofs + 1
}

// isAtPrunedRound reports whether the index is at a round of the runtime whose block is deleted.
func (p roundPruner) isAtPrunedRound() bool {
	return p.index.Valid() && getRuntimeRange(roundPrefix, p.runtime).Contains(p.index.Key()) &&
		decodeNumber(p.index.Value()) < p.retainHeight
}

// copyProofs saves the proofs that the runtime's hosts may still lack, however long they are down.
func (p roundPruner) copyProofs() error {
	lastCopied, err := p.findLastCopiedRound()
	if err != nil {
		return err
	}
	firstRound := max(lastCopied+1, p.getFirstRetainedRound())
	for p.index.SeekGE(encodeRoundKey(roundPrefix, p.runtime, firstRound)); p.isAtPrunedRound(); p.index.Next() {
		round := decodeNumber(p.index.Key())
		block, err := p.loadBlock(decodeNumber(p.index.Value()))
		if err != nil {
			return err
		}
		if block == nil {
			continue
		}
		proof := block.buildMessage(func(input *pb.RoundInput) bool { return input.Runtime == p.runtime && input.Round == round })
		if err := p.Set(encodeRoundKey(proofPrefix, p.runtime, round), protocol.Marshal(proof), pebble.NoSync); err != nil {
			return err
		}
	}
	return p.index.Error()
}

func (p roundPruner) findLastCopiedRound() (round uint64, err error) {
	proofs, err := p.openIterator(getRuntimeRange(proofPrefix, p.runtime))
	if err != nil {
		return 0, err
	}
	if found := proofs.Last(); found {
		round = decodeNumber(proofs.Key())
	}
	return round, proofs.Close()
}

func (p roundPruner) deleteRows() error {
	firstKey, firstKeptRound := encodeRoundKey(roundPrefix, p.runtime, 0), uint64(1)
	for p.index.SeekGE(firstKey); p.isAtPrunedRound(); p.index.Next() {
		firstKeptRound = decodeNumber(p.index.Key()) + 1
	}
	if err := p.DeleteRange(firstKey, encodeRoundKey(roundPrefix, p.runtime, firstKeptRound), pebble.NoSync); err != nil {
		return err
	}
	proofsEnd := encodeRoundKey(proofPrefix, p.runtime, p.getFirstRetainedRound())
	return p.DeleteRange(encodeRoundKey(proofPrefix, p.runtime, 0), proofsEnd, pebble.NoSync)
}
