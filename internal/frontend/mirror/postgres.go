package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

const (
	defaultConnectTimeout = 10 * time.Second
	// idleTransactionTimeout makes the server release the lock of a mirror that is frozen or cut off.
	idleTransactionTimeout = 30 * time.Second
)

// transientSQLStates are prefixes: connection failures, rollbacks, exhausted resources, shutdowns, a lock timeout, a
// standby during a failover, and idleTransactionTimeout.
var transientSQLStates = []string{"08", "40", "53", "57", "55P03", "25006", "25P03"}

var postgresTypes = strings.NewReplacer("{key}", `text COLLATE "C"`, "{json}", "jsonb", "{bytes}", "bytea", "{time}", "timestamptz")

type postgresDatabase struct{ config *pgx.ConnConfig }

func parsePostgres(address string) (Database, error) {
	// With an unescaped delimiter, part of the password would become the host or the database, which errors name.
	_, remainder, _ := strings.Cut(address, "://")
	if index := strings.LastIndex(remainder, "@"); index >= 0 && strings.ContainsAny(remainder[:index], "@/?#") {
		return nil, errors.New("the PostgreSQL address is ambiguous: percent-encode @, /, ? and # in the user, the password and the parameters, or set PGPASSWORD")
	}
	config, err := pgx.ParseConfig(address)
	if err != nil {
		// The parser's message can quote the password.
		return nil, errors.New("the PostgreSQL address is invalid: expected postgres://USER:PASSWORD@HOST:PORT/DATABASE?NAME=VALUE with " +
			"percent-encoded parts, valid parameters and PG* variables, and readable certificate files")
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, defaultConnectTimeout)
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], "maren mirror")
	return postgresDatabase{config}, nil
}

func (d postgresDatabase) String() string {
	return fmt.Sprintf("postgres://%s@%s:%d/%s", d.config.User, d.config.Host, d.config.Port, d.config.Database)
}

func (postgresDatabase) isTransient(err error) bool {
	serverError, isFromServer := errors.AsType[*pgconn.PgError](err)
	return !isFromServer || slices.ContainsFunc(transientSQLStates, func(prefix string) bool { return strings.HasPrefix(serverError.Code, prefix) })
}

func (d postgresDatabase) connect(ctx context.Context) (connection, error) {
	opened, err := openSession(ctx, stdlib.OpenDB(*d.config))
	if err != nil {
		return nil, err
	}
	var encoding string
	if err = opened.QueryRowContext(ctx, "SHOW server_encoding").Scan(&encoding); err == nil && encoding != "UTF8" {
		err = fmt.Errorf("%w: it has encoding=%s; create one with ENCODING 'UTF8'", ErrUnsuitableDatabase, encoding)
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return postgresConnection{opened}, nil
}

type postgresConnection struct{ session }

// beginExclusive needs READ COMMITTED to see what the lock's previous holder has committed.
func (c postgresConnection) beginExclusive(ctx context.Context) error {
	_, err := c.ExecContext(ctx, fmt.Sprintf(`BEGIN ISOLATION LEVEL READ COMMITTED;
		SET LOCAL lock_timeout = %d; SET LOCAL idle_in_transaction_session_timeout = %d;
		SELECT pg_advisory_xact_lock(hashtextextended('maren mirror ' || current_schema(), 0))`,
		lockTimeout.Milliseconds(), idleTransactionTimeout.Milliseconds()))
	return err
}

func (postgresConnection) expandTypes(statement string) string {
	return postgresTypes.Replace(statement)
}

func (postgresConnection) encodeTime(value time.Time) any { return value }

func (c postgresConnection) hasTable(ctx context.Context, table string) (exists bool, err error) {
	err = c.QueryRowContext(ctx, "SELECT EXISTS (SELECT FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace "+
		"WHERE nspname = current_schema() AND relname = $1)", table).Scan(&exists)
	return exists, err
}

func (c postgresConnection) insertRows(ctx context.Context, table string, columns []string, rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	return c.Raw(func(driverConnection any) error {
		_, err := driverConnection.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{table}, columns, pgx.CopyFromRows(rows))
		return err
	})
}

func (c postgresConnection) upsertEntries(ctx context.Context, table string, rows []row) error {
	return c.executeWithArrays(ctx, "INSERT INTO "+table+" (key, value, value_bytes) SELECT * FROM unnest($1::text[], $2::jsonb[], $3::bytea[]) "+updateOnConflict, rows)
}

func (c postgresConnection) deleteEntries(ctx context.Context, table string, rows []row) error {
	return c.executeWithArrays(ctx, "DELETE FROM "+table+" WHERE key = ANY($1::text[])", rows)
}

// executeWithArrays passes each column of rows as one parameter.
func (c postgresConnection) executeWithArrays(ctx context.Context, statement string, rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	arrays := make([]any, len(rows[0]))
	for column := range arrays {
		array := make([]any, len(rows))
		for index, values := range rows {
			array[index] = values[column]
		}
		arrays[column] = array
	}
	_, err := c.ExecContext(ctx, statement, arrays...)
	return err
}

// eraseOldData leaves the files to the server's owner.
func (postgresConnection) eraseOldData(context.Context, bool) error { return nil }
