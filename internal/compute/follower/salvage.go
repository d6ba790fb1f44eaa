package follower

import (
	"errors"
	"math"
	"slices"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/wait"
	"github.com/maren-ledger/maren/verify"
)

// salvage copies the readable rounds of a damaged log that the round log lacks. The damaged log may hold
// their only copy.
type salvage struct {
	*gapFiller
	damaged         roundlog.DamagedLog
	unreadableCount int
}

// salvageDamagedLogs fails only for the intact storage. A damaged log that does not open stays for the operator.
func (f *gapFiller) salvageDamagedLogs() error {
	paths, err := f.Storage.Directory.ListDamagedLogs()
	if err != nil {
		return err
	}
	for _, path := range paths {
		damaged, err := roundlog.OpenDamaged(path, f.Chain, f.StoreOptions)
		if err != nil {
			f.Logger.Error("damaged round log cannot be opened; it stays until other hosts have delivered all its rounds", "error", err)
			continue
		}
		s := &salvage{gapFiller: f, damaged: damaged}
		previousRoundCount := f.roundCount
		err = s.copyRounds()
		if err := errors.Join(err, damaged.Close(), f.Storage.Log.Sync()); err != nil {
			return err
		}
		f.Logger.Info("damaged round log read", "directory", path,
			"copied_round_count", f.roundCount-previousRoundCount, "failed_read_count", s.unreadableCount)
	}
	f.backfill.isSalvaged.Store(true)
	return nil
}

// copyRounds visits the rounds by number, because an iterator cannot pass a damaged block.
func (s *salvage) copyRounds() error {
	number, err := s.findNewestRound()
	for ; number > 0 && err == nil; number-- {
		if number, err = s.findMissingRound(number); number == 0 || err != nil {
			break
		}
		round, readErr := s.readRound(number)
		if readErr == nil && !s.isRetained(round.Data.Header.Input) {
			break
		}
		if readErr == nil {
			err = s.copyRound(round)
		} else if previousRound, seekErr := s.damaged.FindPreviousRound(number); seekErr == nil {
			number = previousRound + 1
		}
	}
	if err != nil {
		return err
	}
	placeholders, err := s.Storage.Log.ListPlaceholders()
	for _, number := range placeholders {
		if round, readErr := s.readRound(number); readErr == nil && err == nil && !IsPlaceholderProof(round.Proof) {
			err = s.copyRound(round)
		}
	}
	return err
}

// findNewestRound returns an upper bound of the damaged log's rounds.
func (s *salvage) findNewestRound() (number uint64, err error) {
	if number, err = s.damaged.FindPreviousRound(math.MaxUint64); err == nil {
		return number, nil
	}
	err = wait.Until(s.ctx, backfillPollInterval, func() (bool, error) {
		number = s.Replica.GetProgress().LedgerTip.GetRound()
		return number > 0, nil
	})
	return number, err
}

// findMissingRound skips the stored rounds from number down to the next mark. It returns 0 if there is none.
func (s *salvage) findMissingRound(number uint64) (uint64, error) {
	for number > 0 && s.ctx.Err() == nil {
		if hasRound, err := s.Storage.Log.HasRound(number); !hasRound {
			return number, err
		}
		marks, err := s.Storage.Log.ListGaps()
		markCount, _ := slices.BinarySearch(marks, number+1)
		if markCount == 0 || err != nil {
			return 0, err
		}
		number = marks[markCount-1] - 1
	}
	return 0, s.ctx.Err()
}

// readRound relies on the checksums for the proof, which the node verified before it stored it.
func (s *salvage) readRound(number uint64) (roundlog.Round, error) {
	round, err := s.damaged.GetOutcomes(number)
	if err == nil {
		round, err = roundlog.CheckRound(s.Chain, &verify.Round{Header: round.Data.Header, Proof: round.Proof}, round.Data, false)
	}
	if roundlog.IgnoreNotFound(err) != nil {
		s.unreadableCount++
	}
	return round, err
}

func (s *salvage) copyRound(round roundlog.Round) error {
	if err := s.disk.WaitForSpace(s.ctx); err != nil {
		return err
	}
	return s.storeRound(round)
}
