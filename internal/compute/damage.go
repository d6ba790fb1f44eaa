package compute

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// openStorage also returns the newest stored round, to which the caller holds a reference. It sets
// damaged databases aside and starts with empty ones, which a sync then fills.
func openStorage(n *node, runtime string, logger *slog.Logger) (*storage, *snapshot, error) {
	// The state and the round log can each fail once, and the state can then lack its round.
	const maxRepairCount = 3
	for repairCount := 0; ; repairCount++ {
		s := newStorage(n, runtime, logger)
		tip, err := s.openDatabases()
		if err == nil {
			return s, tip, nil
		}
		var repair func() error
		switch {
		case repairCount == maxRepairCount:
			return nil, nil, err
		case errors.Is(err, store.ErrRestoreIncomplete):
			// Earlier releases synced in place.
			repair = s.directory.DemoteState
		case errors.Is(err, errStateRoundUnreadable):
			logger.Error("state is set aside with its round log", "directory", s.directory.Path, "error", err)
			repair = s.directory.QuarantineState
		case store.IsCorrupt(err):
			s.reportStateDamage(err)
			repair = s.quarantineDamage
		default:
			return nil, nil, err
		}
		if err := repair(); err != nil {
			return nil, nil, err
		}
	}
}

// handleFailure stops the node for any error but damage, which affects only this runtime.
func (s *storage) handleFailure(err error) {
	if store.IsCorrupt(err) {
		s.reportStateDamage(err)
	} else if err != nil {
		s.node.stop(fmt.Errorf("storage of runtime=%s: %w", s.runtime, err))
	}
}

func (s *storage) reportLogDamage(err error) {
	s.isLogDamaged.Store(true)
	s.reportStateDamage(err)
}

// reportStateDamage makes followLedger close the replica and call quarantineDamage. It does not block.
func (s *storage) reportStateDamage(err error) {
	if wasDamaged := s.isDamaged.Swap(true); !wasDamaged {
		s.logger.Error("storage is damaged; the runtime will sync again", "directory", s.directory.Path, "error", err)
		s.node.damageCount.Add(1)
	}
}

// quarantineDamage requires both databases to be closed.
func (s *storage) quarantineDamage() error {
	if s.isLogDamaged.Load() {
		return s.directory.QuarantineLog()
	}
	return s.directory.QuarantineState()
}
