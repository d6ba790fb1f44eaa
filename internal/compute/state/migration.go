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
)

const (
	// maxInlineMigrationBytes is the largest round log that Open migrates itself. That takes under a second, for which a
	// node does not withdraw the runtime's readiness.
	maxInlineMigrationBytes = 128 << 20
	// migrationRetryInterval is longer than diskPollInterval, because an attempt may open the log.
	migrationRetryInterval = 3 * time.Second
)

// ErrMigrationPending reports that Open must be repeated after MigrateLog.
var ErrMigrationPending = errors.New("the round log has an earlier format version")

// IsPostponed reports whether an error of Open only means that the runtime opens later.
func IsPostponed(err error) bool {
	return errors.Is(err, ErrMigrationPending) || errors.Is(err, ErrDiskFull)
}

func checkMigrationSize(directory nodedir.RuntimeDirectory) error {
	sizeBytes, err := roundlog.MeasureMigration(directory.FS, directory.GetLogPath())
	if sizeBytes > maxInlineMigrationBytes {
		return fmt.Errorf("%w: size_bytes=%d", ErrMigrationPending, sizeBytes)
	}
	return err
}

// MigrateLog migrates the round log, or quarantines it if it is damaged. It waits for disk space until ctx ends.
func MigrateLog(ctx context.Context, config Config) error {
	options := config.Store
	// The damage also fails the migration.
	options.FS, options.ReportCorruption = config.Directory.FS, func(error) {}
	alerts := rate.Sometimes{Interval: alertInterval}
	return wait.Until(ctx, migrationRetryInterval, func() (bool, error) {
		err := roundlog.Migrate(ctx, config.Directory.GetLogPath(), config.Chain, options)
		switch {
		case store.IsCorrupt(err):
			s := newStorage(config)
			s.reportLogDamage(err)
			return true, s.QuarantineDamage()
		case errors.Is(err, roundlog.ErrLowDiskSpace):
			alerts.Do(func() { config.Logger.Error("migration of the round log waits for disk space", "error", err) })
			return false, nil
		}
		return true, err
	})
}
