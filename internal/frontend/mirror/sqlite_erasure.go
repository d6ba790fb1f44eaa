package mirror

import (
	"context"
	"fmt"
	"strings"
	"time"
)

const (
	// truncationInterval is how long the write-ahead log keeps old data, unless a reader still needs that.
	truncationInterval = 5 * time.Second
	// truncationTimeout bounds the lag that a long reader adds.
	truncationTimeout = 50 * time.Millisecond

	// A VACUUM stops the mirror for about 10 ms per MiB, so this interval gives it 0.1% of the time.
	vacuumIntervalPerMiB = 10 * time.Second
	maxVacuumInterval    = 24 * time.Hour
	// maxFinalVacuumMiB is the largest file that the last call of eraseOldData rewrites before that is due.
	maxFinalVacuumMiB = 64
)

// eraseOldData moves the zeros of secure_delete into the database's file, and empties the write-ahead log.
func (c *sqliteConnection) eraseOldData(ctx context.Context, isFinal bool) error {
	if !isFinal && (time.Since(c.truncationTime) < truncationInterval || !c.pollCheckpoint()) {
		return nil
	}
	if c.checkpointDone != nil {
		<-c.checkpointDone
		c.checkpointDone = nil
	}
	if err := c.vacuumIfDue(ctx, isFinal); err != nil {
		return fmt.Errorf("vacuum: %w", err)
	}
	_, err := c.ExecContext(ctx, fmt.Sprintf("PRAGMA busy_timeout = %d; PRAGMA wal_checkpoint(TRUNCATE); PRAGMA busy_timeout = %d",
		truncationTimeout.Milliseconds(), lockTimeout.Milliseconds()))
	c.truncationTime = time.Now()
	return err
}

// pollCheckpoint copies and flushes most of the log on a second connection, beside the mirror's transactions. It starts
// that unless it has, and reports whether it has finished.
func (c *sqliteConnection) pollCheckpoint() (isDone bool) {
	if c.checkpointDone == nil {
		done := make(chan struct{})
		c.checkpointDone = done
		go func() {
			defer close(done)
			// Each pass copies what was written during the previous one. The truncation repeats any failure.
			_, _ = c.pool.Exec(strings.Repeat("PRAGMA wal_checkpoint(PASSIVE);", 3))
		}()
	}
	select {
	case <-c.checkpointDone:
		return true
	default:
		return false
	}
}

// vacuumIfDue removes what secure_delete misses: when SQLite rebuilds a page, copies of moved rows can stay in its unused
// part. A database with a history keeps old values anyway.
func (c *sqliteConnection) vacuumIfDue(ctx context.Context, isFinal bool) error {
	if _, err := c.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS mirror_vacuum AS SELECT '' AS cursor, unixepoch() AS attempt_time"); err != nil {
		return err
	}
	var cursor string
	var hasOldData bool
	var attemptTime, sizeMiB int64
	if err := c.QueryRowContext(ctx, `SELECT s.cursor, s.cursor != v.cursor AND NOT has_history, attempt_time, page_count * page_size >> 20
		FROM mirror_state s, mirror_vacuum v, pragma_page_count, pragma_page_size`).Scan(&cursor, &hasOldData, &attemptTime, &sizeMiB); err != nil {
		return err
	}
	isDue := time.Since(time.Unix(attemptTime, 0)).Abs() >= min(time.Duration(sizeMiB+1)*vacuumIntervalPerMiB, maxVacuumInterval)
	if isDue = isDue || isFinal && sizeMiB <= maxFinalVacuumMiB; !hasOldData || !isDue {
		return nil
	}
	// The attempt commits first, so that a disk without room for a copy does not fail every batch.
	if _, err := c.ExecContext(ctx, "UPDATE mirror_vacuum SET attempt_time = unixepoch(); VACUUM"); err != nil {
		return err
	}
	_, err := c.ExecContext(ctx, "UPDATE mirror_vacuum SET cursor = ?", cursor)
	return err
}
