package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
)

// logInterval is the least time between two records with the same message.
const logInterval = 10 * time.Second

// maxHostWait is how long a history waits for a silent host, such as a restarting archive, that may hold its next round.
const maxHostWait = 10 * time.Minute

var errReachedTip = errors.New("the mirror has reached the tip")

// Config describes one mirror.
type Config struct {
	Database Database
	Client   *client.Client
	Key      *protocol.PrivateKey
	ChainID  string
	Runtime  string
	// KeepsHistory must be set for a database that has a history.
	KeepsHistory bool
	// StopsAtTip makes Run return once the table has a round that was the newest after the start.
	StopsAtTip bool
	// ForcesSnapshot discards the stored cursor once.
	ForcesSnapshot bool
	// IdleTimeout, unless zero, ends Run after that long without progress. It never interrupts a transaction.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Report is the result of Run.
type Report struct {
	// Round is the newest that the mirror has seen in the table, or 0.
	Round uint64 `json:"round"`
	// ChangeCount counts the rows of snapshots and the changes that this mirror has committed.
	ChangeCount int `json:"change_count"`
}

type mirror struct {
	Config
	report  Report
	backoff transport.Backoff
	// tipRound is set once a batch has proved that it was the newest round.
	tipRound     *uint64
	progressTime time.Time
	idleTimer    *time.Timer
	storedCursor client.ChangeCursor
	logTimes     map[string]time.Time
}

// databaseError tells a failure of the database from one of the stream.
type databaseError struct{ error }

func (e databaseError) Unwrap() error { return e.error }

// Run mirrors until ctx ends, which is an error, or until the tip. It retries transient failures of the database, and
// takes a new snapshot if the cursor has expired.
func Run(ctx context.Context, config Config) (Report, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m := &mirror{Config: config, progressTime: time.Now(), logTimes: map[string]time.Time{}}
	m.idleTimer = time.AfterFunc(time.Hour, func() { cancel(fmt.Errorf("no progress within timeout=%s", config.IdleTimeout)) })
	defer m.idleTimer.Stop()
	m.resumeIdleTimer()
	// A mistyped name must not become the database's runtime.
	if _, err := m.Client.GetHighestRound(ctx, m.Runtime); err != nil {
		return m.report, errors.Join(context.Cause(ctx), err)
	}
	var lastFailure error
	for {
		err := m.runSession(ctx)
		switch _, isFromDatabase := errors.AsType[databaseError](err); {
		case errors.Is(err, errReachedTip):
			return m.report, nil
		case ctx.Err() != nil:
			return m.report, errors.Join(context.Cause(ctx), err, lastFailure)
		case errors.Is(err, errConcurrentWriter):
			m.logPeriodically(slog.LevelWarn, "another mirror writes to the database, so this one resumes from its cursor")
		case !isFromDatabase:
			return m.report, err
		case errors.Is(err, ErrUnsuitableDatabase) || !m.Database.isTransient(err):
			return m.report, fmt.Errorf("database=%s: %w", m.Database, err)
		default:
			lastFailure = fmt.Errorf("last failure of database=%s: %w", m.Database, err)
			m.logPeriodically(slog.LevelWarn, "the database has failed, and the mirror retries", "database", m.Database.String(), "error", err)
		}
		if m.backoff.Wait(ctx) != nil {
			return m.report, errors.Join(context.Cause(ctx), lastFailure)
		}
	}
}

// runSession uses one connection, and returns only with an error.
func (m *mirror) runSession(ctx context.Context) error {
	connection, err := m.Database.connect(ctx)
	if err != nil {
		return databaseError{err}
	}
	defer func() { _ = connection.Close() }() // Every commit has been confirmed, and the connection may be broken.
	t := &tables{connection: connection, identity: identity{m.ChainID, m.Runtime}}
	if err := m.write(t, func() error { return t.initialize(ctx, m.KeepsHistory) }); err != nil {
		return err
	}
	m.logPeriodically(slog.LevelInfo, "connected", "database", m.Database.String(), "cursor_round", t.state.cursor.Round)
	for !m.isAtTip(t) {
		if m.ForcesSnapshot {
			if err := m.write(t, func() error { return t.discardCursor(ctx) }); err != nil {
				return err
			}
			m.ForcesSnapshot = false
		}
		err := m.Client.FollowChanges(ctx, m.Key, m.Runtime, t.state.cursor, func(batch *client.ChangeBatch) error { return m.handleBatch(ctx, t, batch) })
		switch isExpired := errors.Is(err, client.ErrCursorExpired); {
		case isExpired && m.KeepsHistory && errors.Is(err, client.ErrHostUnavailable) && time.Since(m.progressTime) < maxHostWait:
			m.logPeriodically(slog.LevelWarn, "only a host that does not answer may hold the next round, so the history waits", "error", err)
			if m.backoff.Wait(ctx) != nil {
				return err
			}
		case isExpired:
			m.Logger.Warn("the cursor has expired; the table keeps its round until a new snapshot is complete, and a history gets a gap", "error", err)
			m.ForcesSnapshot = true
		case !errors.Is(err, errReachedTip):
			return err
		}
	}
	if err := m.write(t, func() error { return t.eraseOldData(ctx, true) }); err != nil {
		return err
	}
	return errReachedTip
}

// isAtTip also holds if another mirror has committed the round.
func (m *mirror) isAtTip(t *tables) bool {
	return m.StopsAtTip && m.tipRound != nil && t.state.cursor.IsComplete() && t.state.cursor.Round >= *m.tipRound
}

func (m *mirror) handleBatch(ctx context.Context, t *tables, batch *client.ChangeBatch) error {
	if batch.CaughtUp && m.tipRound == nil {
		m.tipRound = &batch.Cursor.Round
	}
	err := m.write(t, func() error {
		if err := m.applyBatch(ctx, t, batch); err != nil {
			return err
		}
		m.backoff, m.progressTime = transport.Backoff{}, time.Now()
		return t.eraseOldData(ctx, false)
	})
	if err == nil && m.isAtTip(t) {
		return errReachedTip
	}
	return err
}

func (m *mirror) applyBatch(ctx context.Context, t *tables, batch *client.ChangeBatch) error {
	if len(batch.Sets) == 0 {
		return nil
	}
	wasComplete, encoded := t.state.cursor.IsComplete(), t.encodeBatch(batch)
	if err := t.applyBatch(ctx, encoded); err != nil {
		return err
	}
	m.report.ChangeCount += encoded.changeCount
	// No record has a key or a value, which an erasure could not reach.
	if encoded.inexactCount > 0 {
		m.logPeriodically(slog.LevelWarn, "SQL cannot hold some values exactly as JSON; select their rows with: value_bytes IS NOT NULL",
			"round", batch.Cursor.Round, "value_count", encoded.inexactCount)
	}
	switch {
	case !batch.Cursor.IsComplete():
		m.logPeriodically(slog.LevelInfo, "copying a snapshot", "change_count", m.report.ChangeCount)
	case !wasComplete:
		m.Logger.Info("the snapshot is complete", "round", batch.Cursor.Round, "is_scoped", batch.Cursor.IsScoped())
	case !batch.CaughtUp:
		m.logPeriodically(slog.LevelInfo, "catching up", "round", batch.Cursor.Round)
	}
	return nil
}

// write runs an operation on the database without the idle timeout, since merging a large snapshot can take any time.
func (m *mirror) write(t *tables, operation func() error) error {
	m.idleTimer.Stop()
	defer m.resumeIdleTimer()
	if err := operation(); err != nil {
		return databaseError{err}
	}
	if m.storedCursor != t.state.cursor {
		m.storedCursor, m.progressTime = t.state.cursor, time.Now()
	}
	if t.state.cursor.IsComplete() {
		m.report.Round = t.state.cursor.Round
	}
	return nil
}

func (m *mirror) resumeIdleTimer() {
	if m.idleTimer.Stop(); m.IdleTimeout > 0 {
		m.idleTimer.Reset(m.IdleTimeout - time.Since(m.progressTime))
	}
}

func (m *mirror) logPeriodically(level slog.Level, message string, attributes ...any) {
	if time.Since(m.logTimes[message]) >= logInterval {
		m.logTimes[message] = time.Now()
		m.Logger.Log(context.Background(), level, message, attributes...)
	}
}
