package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/client"
)

const (
	schemaVersion = 1

	entryTable   = "entries"
	historyTable = "entry_history"
	rangeTable   = "history_ranges"
	stagingTable = "mirror_staging"
	stateTable   = "mirror_state"

	updateOnConflict = "ON CONFLICT (key) DO UPDATE SET value = excluded.value, value_bytes = excluded.value_bytes"
)

var entryColumns = []string{"key", "value", "value_bytes"}

// ErrUnsuitableDatabase reports a database that this mirror must not write to.
var ErrUnsuitableDatabase = errors.New("the database is unsuitable")

var errConcurrentWriter = errors.New("another mirror has written to the database")

// identity says what a database mirrors. Two networks with one chain ID differ in the header that the cursor names.
type identity struct{ chainID, runtime string }

// state is the mutable part of stateTable. The cursor describes entryTable if it is complete, and otherwise stagingTable.
type state struct {
	cursor     client.ChangeCursor
	hasHistory bool
}

// tables writes to one database. After an error, its connection must be closed.
type tables struct {
	connection
	identity identity
	state    state
}

// execute runs statements without parameters.
func (t *tables) execute(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := t.ExecContext(ctx, t.expandTypes(statement)); err != nil {
			return err
		}
	}
	return nil
}

// initialize creates or checks the tables, and loads the state.
func (t *tables) initialize(ctx context.Context, keepsHistory bool) (err error) {
	if err := t.beginExclusive(ctx); err != nil {
		return err
	}
	exists := map[string]bool{}
	for _, table := range []string{entryTable, historyTable, rangeTable, stagingTable, stateTable} {
		if exists[table], err = t.hasTable(ctx, table); err != nil {
			return err
		}
	}
	if !exists[stateTable] {
		if err := t.createState(ctx, exists); err != nil {
			return err
		}
	}
	if t.state, err = t.readState(ctx); err != nil {
		return err
	}
	if t.state.cursor.IsComplete() && !exists[entryTable] {
		return fmt.Errorf("%w: it has lost table=%s; restore that, or start with an empty database", ErrUnsuitableDatabase, entryTable)
	}
	if err := t.configureHistory(ctx, keepsHistory, exists[historyTable]); err != nil {
		return err
	}
	return t.execute(ctx, "COMMIT")
}

func (t *tables) createState(ctx context.Context, exists map[string]bool) error {
	for table, isPresent := range exists {
		if isPresent {
			return fmt.Errorf("%w: it has table=%s but no table=%s; use another database or schema", ErrUnsuitableDatabase, table, stateTable)
		}
	}
	if err := t.execute(ctx, `CREATE TABLE mirror_state (schema_version integer NOT NULL, chain_id text NOT NULL, runtime text NOT NULL,
		cursor text NOT NULL, has_history boolean NOT NULL, round bigint, time {time})`); err != nil {
		return err
	}
	_, err := t.ExecContext(ctx, "INSERT INTO mirror_state VALUES ($1, $2, $3, '', false, NULL, NULL)",
		schemaVersion, t.identity.chainID, t.identity.runtime)
	return err
}

func (t *tables) readState(ctx context.Context) (stored state, _ error) {
	var version int
	var owner identity
	var cursor []byte
	err := t.QueryRowContext(ctx, "SELECT schema_version, chain_id, runtime, cursor, has_history FROM mirror_state").
		Scan(&version, &owner.chainID, &owner.runtime, &cursor, &stored.hasHistory)
	switch expected := t.identity; {
	case errors.Is(err, sql.ErrNoRows):
		err = fmt.Errorf("table=%s is empty", stateTable)
	case err != nil:
		return stored, err
	case version != schemaVersion:
		err = fmt.Errorf("it has schema_version=%d, and this program supports %d", version, schemaVersion)
	case owner != expected:
		err = fmt.Errorf("it mirrors runtime=%q of chain_id=%q, not runtime=%q of chain_id=%q", owner.runtime, owner.chainID, expected.runtime, expected.chainID)
	default:
		err = stored.cursor.UnmarshalText(cursor)
	}
	if err != nil {
		return stored, fmt.Errorf("%w: %w", ErrUnsuitableDatabase, err)
	}
	return stored, nil
}

// advance commits the writes of write together with cursor, unless another mirror has changed the state.
func (t *tables) advance(ctx context.Context, cursor client.ChangeCursor, write func() error) error {
	if err := t.beginExclusive(ctx); err != nil {
		return err
	}
	if stored, err := t.readState(ctx); err != nil {
		return err
	} else if stored != t.state {
		return errConcurrentWriter
	}
	if err := write(); err != nil {
		return err
	}
	if _, err := t.ExecContext(ctx, "UPDATE mirror_state SET cursor = $1", cursor.String()); err != nil {
		return err
	}
	if err := t.execute(ctx, "COMMIT"); err != nil {
		return err
	}
	t.state.cursor = cursor
	return nil
}

// discardCursor makes the next batch start a snapshot. entryTable keeps its round meanwhile.
func (t *tables) discardCursor(ctx context.Context) error {
	return t.advance(ctx, client.ChangeCursor{}, func() error {
		if err := t.closeHistoryRange(ctx); err != nil {
			return err
		}
		return t.execute(ctx, "DROP TABLE IF EXISTS mirror_staging")
	})
}

func (t *tables) applyBatch(ctx context.Context, batch *encodedBatch) error {
	return t.advance(ctx, batch.cursor, func() error {
		isSnapshot := !t.state.cursor.IsComplete()
		if err := t.writeRows(ctx, batch, isSnapshot); err != nil || !batch.cursor.IsComplete() {
			return err
		}
		if _, err := t.ExecContext(ctx, "UPDATE mirror_state SET round = $1, time = $2", int64(batch.cursor.Round), batch.time); err != nil || !isSnapshot {
			return err
		}
		return t.publishSnapshot(ctx)
	})
}

func (t *tables) writeRows(ctx context.Context, batch *encodedBatch, isSnapshot bool) error {
	table := entryTable
	if isSnapshot {
		table = stagingTable
	}
	if t.state.cursor == (client.ChangeCursor{}) {
		if err := t.execute(ctx, "CREATE TABLE mirror_staging (key {key} NOT NULL PRIMARY KEY, value {json}, value_bytes {bytes})"); err != nil {
			return err
		}
	}
	if err := t.deleteEntries(ctx, table, batch.deletedKeys); err != nil {
		return err
	}
	if err := t.upsertEntries(ctx, table, batch.writtenRows); err != nil {
		return err
	}
	if err := t.insertRows(ctx, table, entryColumns, batch.snapshotRows); err != nil {
		return err
	}
	return t.insertRows(ctx, historyTable, historyColumns, batch.versions)
}

// The differences between a complete snapshot and entryTable. Comparing text tells 1.0 from 1.00 in PostgreSQL.
const (
	removedEntries = "FROM entries WHERE NOT EXISTS (SELECT 1 FROM mirror_staging s WHERE s.key = entries.key)"
	changedEntries = `FROM mirror_staging s WHERE NOT EXISTS (SELECT 1 FROM entries e WHERE e.key = s.key AND
		CAST(e.value AS text) IS NOT DISTINCT FROM CAST(s.value AS text) AND e.value_bytes IS NOT DISTINCT FROM s.value_bytes)`
)

// publishSnapshot merges into an existing entryTable, so that its views, indexes, grants and open readers stay.
func (t *tables) publishSnapshot(ctx context.Context) error {
	hasEntries, err := t.hasTable(ctx, entryTable)
	if err != nil {
		return err
	}
	var statements []string
	if hasEntries {
		if t.state.hasHistory {
			statements = recordDifferences
		}
		statements = slices.Concat(statements, []string{
			"DELETE " + removedEntries,
			"INSERT INTO entries (key, value, value_bytes) SELECT key, value, value_bytes " + changedEntries + " " + updateOnConflict,
			"DROP TABLE mirror_staging",
		})
	} else {
		statements = []string{"ALTER TABLE mirror_staging RENAME TO entries"}
		if t.state.hasHistory {
			statements = append(statements, recordAllEntries)
		}
	}
	if t.state.hasHistory {
		statements = append(statements, openHistoryRange)
	}
	return t.execute(ctx, statements...)
}
