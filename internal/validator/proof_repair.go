package validator

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// proofSourceTimeout bounds the time that one validator takes in a pass. The next pass continues.
	proofSourceTimeout = 30 * time.Second
	// proofRetryInterval follows a pass that too few validators have answered, and proofRepairInterval any other.
	proofRetryInterval  = time.Second
	proofRepairInterval = time.Minute
)

// roundRange holds the rounds of a runtime from first through last.
type roundRange struct {
	runtime     string
	first, last uint64
}

// repairProofs copies the proofs of each runtime's latest rounds that a checkpoint sync has skipped. If
// all hosts have crashed, the validators hold the only copies. It returns once none is missing.
func (v *validator) repairProofs(ctx context.Context) error {
	if wait.Until(ctx, surveyInterval, func() (bool, error) { return !v.isSyncing(), nil }) != nil {
		return nil
	}
	for {
		missing, err := v.listMissingProofs()
		if err != nil || len(missing) == 0 {
			v.hasSoughtProofs.Store(true)
			return err
		}
		interval := proofRetryInterval
		if isConclusive, err := v.copyMissingProofs(ctx); err != nil {
			return err
		} else if isConclusive {
			v.hasSoughtProofs.Store(true)
			interval = proofRepairInterval
		}
		if wait.Sleep(ctx, interval) != nil {
			return nil
		}
	}
}

// readTips maps each runtime with a finalized round to its tip.
func readTips(state *store.Version) (map[string]*pb.RuntimeTip, error) {
	var rows []*pb.Row
	err := state.Scan(protocol.TableTips.Range(), func(key, value []byte) bool {
		rows = append(rows, &pb.Row{Key: key, Value: value})
		return true
	})
	tips, decodeErr := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	return tips, errors.Join(err, decodeErr)
}

func (v *validator) listMissingProofs() (missing []roundRange, err error) {
	state := v.state.AcquireLatest()
	defer state.Release()
	tips, err := readTips(state)
	if err != nil {
		return nil, err
	}
	for runtime, tip := range tips {
		lastRound := tip.GetHeader().GetInput().GetRound()
		for round := computeFirstRetainedRound(lastRound); round <= lastRound; round++ {
			hasProof, err := v.archive.hasRoundProof(runtime, round)
			switch last := len(missing) - 1; {
			case err != nil:
				return nil, err
			case hasProof:
			case last >= 0 && missing[last].runtime == runtime && missing[last].last == round-1:
				missing[last].last = round
			default:
				missing = append(missing, roundRange{runtime, round, round})
			}
		}
	}
	return missing, nil
}

// hasRoundProof reads the index first, because pruning copies a proof before it deletes its block.
func (a archive) hasRoundProof(runtime string, round uint64) (bool, error) {
	height, err := a.findRoundHeight(runtime, round)
	if err != nil || height > 0 && height >= a.blocks.GetBaseHeight() {
		return err == nil, err
	}
	proof, err := a.loadCopiedProof(runtime, round)
	return proof != nil, err
}

// copyMissingProofs asks one validator after another. It is conclusive if no proof is missing afterwards,
// or if more than two thirds of the validators have supplied all that they hold.
func (v *validator) copyMissingProofs(ctx context.Context) (isConclusive bool, err error) {
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{Node: v.name, Key: v.directory.Keys.Node})
	if err != nil {
		return false, err
	}
	defer client.Close()
	sources, err := v.fetchOtherValidators(ctx, client)
	if err != nil {
		return false, nil //nolint:nilerr // The next pass asks again.
	}
	responders := []string{v.name}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	missing, err := v.listMissingProofs()
	for _, source := range sources {
		if err != nil || len(missing) == 0 {
			break
		}
		copier := proofCopier{archive: v.archive, fetchRounds: func(ctx context.Context, rounds roundRange) ([]ledgerclient.Round, error) {
			return client.FetchRoundsFrom(ctx, source.Name, rounds.runtime, rounds.first, int(rounds.last-rounds.first+1))
		}}
		if err := copier.copyRanges(ctx, missing); err != nil {
			v.logger.Debug("round proofs not copied", "source", source.Name, "error", err)
		} else {
			responders = append(responders, source.Name)
		}
		missing, err = v.listMissingProofs()
	}
	consensusKeys, keysErr := v.archive.blocks.LoadConsensusKeys(v.archive.blocks.GetHeight() + 1)
	if err := errors.Join(err, keysErr, v.archive.syncLog()); err != nil {
		return false, err
	}
	return len(missing) == 0 || 3*v.countMembers(responders, consensusKeys) > 2*len(consensusKeys), nil
}

// proofCopier stores the proofs of one source.
type proofCopier struct {
	archive archive
	// fetchRounds returns verified consecutive rounds from the first one on, or none.
	fetchRounds func(context.Context, roundRange) ([]ledgerclient.Round, error)
}

func (c proofCopier) copyRanges(ctx context.Context, missing []roundRange) error {
	ctx, cancel := context.WithTimeout(ctx, proofSourceTimeout)
	defer cancel()
	for _, rounds := range missing {
		if err := c.copyRange(ctx, rounds); err != nil {
			return err
		}
	}
	return nil
}

// copyRange finds the rounds that the source holds at either end of a range. A source that has synced
// itself lacks those before the end, and finding each of them absent would take one call per round.
func (c proofCopier) copyRange(ctx context.Context, rounds roundRange) error {
	for rounds.first <= rounds.last {
		fetched, err := c.fetchRounds(ctx, rounds)
		if err != nil {
			return err
		}
		if len(fetched) == 0 {
			return c.copySuffix(ctx, roundRange{rounds.runtime, rounds.first + 1, rounds.last})
		}
		for _, round := range fetched {
			proof := &pb.FeedBlock{Block: round.Proof.Block, Commitments: []*pb.IncludedCommitment{round.Proof.Commitment}}
			if err := c.archive.Set(encodeRoundKey(proofPrefix, rounds.runtime, rounds.first), protocol.Marshal(proof), pebble.NoSync); err != nil {
				return err
			}
			rounds.first++
		}
	}
	return nil
}

func (c proofCopier) copySuffix(ctx context.Context, rounds roundRange) error {
	if rounds.first > rounds.last {
		return nil
	}
	if fetched, err := c.fetchRounds(ctx, roundRange{rounds.runtime, rounds.last, rounds.last}); err != nil || len(fetched) == 0 {
		return err
	}
	middle := (rounds.first + rounds.last) / 2
	if err := c.copyRange(ctx, roundRange{rounds.runtime, rounds.first, middle}); err != nil {
		return err
	}
	return c.copyRange(ctx, roundRange{rounds.runtime, middle + 1, rounds.last})
}
