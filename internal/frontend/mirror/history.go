package mirror

import (
	"context"
	"fmt"
)

// historyTable has the versions of entryTable: for each key, the newest one equals its entry. rangeTable says for which
// rounds it has all versions.
var historyColumns = []string{"key", "value", "value_bytes", "is_deleted", "round", "time"}

// These statements take the round and its time from stateTable.
const (
	insertVersions = "INSERT INTO entry_history (key, value, value_bytes, is_deleted, round, time) "
	currentRound   = "(SELECT round FROM mirror_state), (SELECT time FROM mirror_state) "
	// A new snapshot for other scopes can end at the round of the previous version.
	replaceVersion = " ON CONFLICT (key, time, round) DO UPDATE SET value = excluded.value, value_bytes = excluded.value_bytes, is_deleted = excluded.is_deleted"

	recordAllEntries = insertVersions + "SELECT key, value, value_bytes, false, " + currentRound + "FROM entries"
	openHistoryRange = "INSERT INTO history_ranges (first_round, first_time) SELECT round, time FROM mirror_state"
)

var recordDifferences = []string{
	insertVersions + "SELECT key, NULL, NULL, true, " + currentRound + removedEntries + replaceVersion,
	insertVersions + "SELECT key, value, value_bytes, false, " + currentRound + changedEntries + replaceVersion,
}

// configureHistory starts the history, or ends one whose table the owner has dropped.
func (t *tables) configureHistory(ctx context.Context, keepsHistory, hasTable bool) error {
	switch {
	case hasTable && !t.state.hasHistory:
		return fmt.Errorf("%w: it has a table=%s that no mirror maintains", ErrUnsuitableDatabase, historyTable)
	case hasTable && !keepsHistory:
		return fmt.Errorf("%w: it has a history, which would miss versions; pass --history, or drop table=%s", ErrUnsuitableDatabase, historyTable)
	case hasTable || !keepsHistory && !t.state.hasHistory:
		return nil
	}
	statements := []string{fmt.Sprintf("UPDATE mirror_state SET has_history = %t", keepsHistory)}
	if t.state.hasHistory {
		statements = append(statements, "DROP TABLE IF EXISTS history_ranges")
	}
	if t.state.hasHistory = keepsHistory; keepsHistory {
		// The time precedes the round in the primary key, because a recovery of the ledger can use a round's number again.
		statements = append(statements,
			`CREATE TABLE entry_history (key {key} NOT NULL, round bigint NOT NULL, time {time} NOT NULL, is_deleted boolean NOT NULL,
				value {json}, value_bytes {bytes}, PRIMARY KEY (key, time, round))`,
			"CREATE TABLE history_ranges (first_round bigint NOT NULL, first_time {time} NOT NULL, last_round bigint, last_time {time})")
		if hasEntries, err := t.hasTable(ctx, entryTable); err != nil {
			return err
		} else if hasEntries {
			statements = append(statements, recordAllEntries, openHistoryRange)
		}
	}
	if err := t.execute(ctx, statements...); err != nil || t.state.cursor.IsComplete() {
		return err
	}
	return t.closeHistoryRange(ctx)
}

func (t *tables) closeHistoryRange(ctx context.Context) error {
	if !t.state.hasHistory {
		return nil
	}
	return t.execute(ctx, "UPDATE history_ranges SET last_round = (SELECT round FROM mirror_state), last_time = (SELECT time FROM mirror_state) WHERE last_round IS NULL")
}
