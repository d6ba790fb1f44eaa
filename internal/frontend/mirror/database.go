package mirror

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"time"
)

// lockTimeout bounds the wait for another connection's lock. The mirror then logs the failure and retries.
const lockTimeout = 10 * time.Second

// Database is a parsed address. Neither its String nor any error holds the password.
type Database interface {
	String() string
	connect(ctx context.Context) (connection, error)
	// isTransient reports whether the operation that failed with err may succeed on a new connection.
	isTransient(err error) bool
}

// ParseDatabase accepts "sqlite:FILE" and PostgreSQL's connection URIs.
func ParseDatabase(address string) (Database, error) {
	if path, found := strings.CutPrefix(address, "sqlite:"); found {
		return parseSQLite(path)
	}
	if strings.HasPrefix(address, "postgres://") || strings.HasPrefix(address, "postgresql://") {
		return parsePostgres(address)
	}
	return nil, errors.New("the address of the database must have the form sqlite:FILE or postgres://USER@HOST/DATABASE")
}

// row holds the values of a table's columns in their order.
type row = []any

// connection holds what differs between the databases. All statements run on one session.
type connection interface {
	ExecContext(ctx context.Context, statement string, arguments ...any) (sql.Result, error)
	QueryRowContext(ctx context.Context, statement string, arguments ...any) *sql.Row
	// Close rolls back an open transaction.
	Close() error

	// beginExclusive starts a transaction that excludes every other mirror, and no reader.
	beginExclusive(ctx context.Context) error
	// expandTypes replaces the placeholders {key}, {json}, {bytes} and {time} with column types.
	expandTypes(statement string) string
	encodeTime(time.Time) any
	hasTable(ctx context.Context, table string) (bool, error)
	insertRows(ctx context.Context, table string, columns []string, rows []row) error
	// upsertEntries takes rows of entryColumns with distinct keys.
	upsertEntries(ctx context.Context, table string, rows []row) error
	// deleteEntries takes rows that hold only a key.
	deleteEntries(ctx context.Context, table string, rows []row) error
	// eraseOldData removes deleted and overwritten data from the files, if that is due. isFinal marks the last call.
	eraseOldData(ctx context.Context, isFinal bool) error
}

// session is the only connection of its pool.
type session struct {
	*sql.Conn
	pool *sql.DB
}

func openSession(ctx context.Context, pool *sql.DB) (session, error) {
	opened, err := pool.Conn(ctx)
	if err != nil {
		return session{}, errors.Join(err, pool.Close())
	}
	return session{opened, pool}, nil
}

func (s session) Close() error { return errors.Join(s.Conn.Close(), s.pool.Close()) }
