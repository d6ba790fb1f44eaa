package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

const (
	// rowsPerStatement is small, because the driver binds n parameters in quadratic time.
	rowsPerStatement = 16
	sqliteTimeLayout = "2006-01-02 15:04:05.000"
)

// With synchronous=NORMAL, a power loss can undo the last transactions, each together with its cursor. legacy_alter_table
// lets the first snapshot become "entries" although a view already names that table. eraseOldData does the checkpoints.
var sqlitePragmas = fmt.Sprintf(`PRAGMA busy_timeout = %d; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
	PRAGMA secure_delete = ON; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 0; PRAGMA legacy_alter_table = ON`, lockTimeout.Milliseconds())

// The declared type JSON would have numeric affinity, which rounds a value that is a large number.
var sqliteTypes = strings.NewReplacer("{key}", "TEXT", "{json}", "TEXT", "{bytes}", "BLOB", "{time}", "TEXT")

type sqliteDatabase struct{ path string }

func parseSQLite(path string) (Database, error) {
	if path == "" || path == ":memory:" {
		return nil, errors.New("the SQLite address names no file: expected sqlite:FILE")
	}
	absolutePath, err := filepath.Abs(path)
	return sqliteDatabase{absolutePath}, err
}

func (d sqliteDatabase) String() string { return "sqlite:" + d.path }

func (sqliteDatabase) isTransient(err error) bool {
	const primaryCodeMask = 0xff
	sqliteError, found := errors.AsType[*sqlite.Error](err)
	return found && slices.Contains([]int{sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_FULL}, sqliteError.Code()&primaryCodeMask)
}

func (d sqliteDatabase) connect(ctx context.Context) (connection, error) {
	// SQLite would create a file that everybody can read. An existing one is not opened, since closing it drops POSIX locks.
	file, err := os.OpenFile(d.path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, configfile.SecretMode)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	pool, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: d.path}).String())
	if err != nil {
		return nil, err
	}
	opened, err := openSession(ctx, pool)
	if err != nil {
		return nil, err
	}
	if _, err := opened.ExecContext(ctx, sqlitePragmas); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &sqliteConnection{session: opened}, nil
}

type sqliteConnection struct {
	session
	truncationTime time.Time
	// checkpointDone is nil unless pollCheckpoint has started one since truncationTime.
	checkpointDone chan struct{}
}

func (c *sqliteConnection) Close() error {
	if c.checkpointDone != nil {
		<-c.checkpointDone
	}
	return c.session.Close()
}

func (c *sqliteConnection) beginExclusive(ctx context.Context) error {
	_, err := c.ExecContext(ctx, "BEGIN IMMEDIATE")
	return err
}

func (*sqliteConnection) expandTypes(statement string) string { return sqliteTypes.Replace(statement) }

func (*sqliteConnection) encodeTime(value time.Time) any { return value.UTC().Format(sqliteTimeLayout) }

func (c *sqliteConnection) hasTable(ctx context.Context, table string) (exists bool, err error) {
	err = c.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = ? COLLATE NOCASE)", table).Scan(&exists)
	return exists, err
}

// insertRows uses OR FAIL, which needs no statement journal. A failure rolls back the whole transaction anyway.
func (c *sqliteConnection) insertRows(ctx context.Context, table string, columns []string, rows []row) error {
	return c.executeWithValues(ctx, "INSERT OR FAIL INTO "+table+" ("+strings.Join(columns, ", ")+") VALUES %s", rows)
}

func (c *sqliteConnection) upsertEntries(ctx context.Context, table string, rows []row) error {
	return c.executeWithValues(ctx, "INSERT OR FAIL INTO "+table+" (key, value, value_bytes) VALUES %s "+updateOnConflict, rows)
}

func (c *sqliteConnection) deleteEntries(ctx context.Context, table string, rows []row) error {
	return c.executeWithValues(ctx, "DELETE FROM "+table+" WHERE key IN (VALUES %s)", rows)
}

// executeWithValues replaces the %s in format with a list of rows.
func (c *sqliteConnection) executeWithValues(ctx context.Context, format string, rows []row) error {
	remainderStart := len(rows) - len(rows)%rowsPerStatement
	if err := c.executeInChunks(ctx, format, rows[:remainderStart], rowsPerStatement); err != nil {
		return err
	}
	return c.executeInChunks(ctx, format, rows[remainderStart:], len(rows)-remainderStart)
}

func (c *sqliteConnection) executeInChunks(ctx context.Context, format string, rows []row, chunkLength int) (err error) {
	if len(rows) == 0 {
		return nil
	}
	tuple := ",(" + strings.Repeat(",?", len(rows[0]))[1:] + ")"
	statement, err := c.PrepareContext(ctx, fmt.Sprintf(format, strings.Repeat(tuple, chunkLength)[1:]))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, statement.Close()) }()
	for chunk := range slices.Chunk(rows, chunkLength) {
		// With a context that can end, the driver would start a goroutine for each statement.
		if _, err := statement.Exec(slices.Concat(chunk...)...); err != nil {
			return err
		}
	}
	return nil
}
