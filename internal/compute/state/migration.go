package state

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/wait"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// Open itself migrates a round log and a state of up to these sizes. Each takes under a second, for which a node does
	// not withdraw the runtime's readiness.
	maxInlineLogBytes, maxInlineStateBytes = 128 << 20, 32 << 20
	// migrationRetryInterval is longer than diskPollInterval, because an attempt may open the database.
	migrationRetryInterval = 3 * time.Second
)

// ErrMigrationPending reports that Open must be repeated after MigrateDatabases.
var ErrMigrationPending = errors.New("a database has an earlier format version")

// IsPostponed reports whether an error of Open only means that the runtime opens later.
func IsPostponed(err error) bool {
	return errors.Is(err, ErrMigrationPending) || errors.Is(err, ErrDiskFull)
}

// checkMigrationSize also covers the next state, whose migration a sync could not interrupt.
func checkMigrationSize(directory nodedir.RuntimeDirectory) error {
	logBytes, logErr := roundlog.MeasureMigration(directory.FS, directory.GetLogPath())
	stateBytes, stateErr := store.MeasureMigration(directory.FS, directory.GetStatePath())
	nextStateBytes, nextStateErr := store.MeasureMigration(directory.FS, directory.GetNextStatePath())
	if logBytes > maxInlineLogBytes || stateBytes > maxInlineStateBytes || nextStateBytes > 0 {
		return fmt.Errorf("%w: log_bytes=%d state_bytes=%d next_state_bytes=%d", ErrMigrationPending, logBytes, stateBytes, nextStateBytes)
	}
	return errors.Join(logErr, stateErr, nextStateErr)
}

// MigrateDatabases migrates the round log and the states, and sets those aside that are damaged. It waits for disk
// space until ctx ends.
func MigrateDatabases(ctx context.Context, config Config) error {
	directory := config.Directory
	quarantine := func(reportDamage func(*Storage, error)) func(error) error {
		return func(damage error) error {
			s := newStorage(config)
			reportDamage(s, damage)
			return s.QuarantineDamage()
		}
	}
	// The round log comes first, because its migration frees space.
	for _, database := range []databaseMigration{
		{"round log", directory.GetLogPath(), roundlog.Migrate, quarantine((*Storage).reportLogDamage)},
		{"state", directory.GetStatePath(), store.Migrate, quarantine((*Storage).ReportStateDamage)},
		{"next state", directory.GetNextStatePath(), store.Migrate, func(error) error { return directory.DeleteNextState() }},
	} {
		if err := database.runUntilComplete(ctx, config); err != nil {
			return err
		}
	}
	return nil
}

type databaseMigration struct {
	name, path   string
	migrate      func(ctx context.Context, path string, chain *protocol.Chain, options store.Options) error
	handleDamage func(error) error
}

func (m databaseMigration) runUntilComplete(ctx context.Context, config Config) error {
	options := config.Store
	// The damage also fails the migration.
	options.FS, options.ReportCorruption = config.Directory.FS, func(error) {}
	alerts := rate.Sometimes{Interval: alertInterval}
	return wait.Until(ctx, migrationRetryInterval, func() (bool, error) {
		if err := config.MigrationSlot.Acquire(ctx, 1); err != nil {
			return false, err
		}
		defer config.MigrationSlot.Release(1)
		err := m.migrate(ctx, m.path, config.Chain, options)
		switch {
		case store.IsCorrupt(err):
			return true, m.handleDamage(err)
		case errors.Is(err, store.ErrLowDiskSpace):
			alerts.Do(func() { config.Logger.Error("migration of the "+m.name+" waits for disk space", "error", err) })
			return false, nil
		}
		return true, err
	})
}
