package e2e

import (
	"database/sql"
	"maps"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite"
)

// readMirror returns the rows of "entries" and their round, from one statement. It fails until the table exists.
func readMirror(database *sql.DB) (entries map[string]string, round uint64, _ error) {
	rows, err := database.Query("SELECT key, value, round FROM entries, mirror_state")
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = rows.Close() }()
	for entries = map[string]string{}; rows.Next(); {
		var key, value string
		if err := rows.Scan(&key, &value, &round); err != nil {
			return nil, 0, err
		}
		entries[key] = value
	}
	return entries, round, rows.Err()
}

// testMirrorUnderKills compares what a reader sees with the state that the receipts give for its round.
// interruptDatabase runs twice, while two mirrors are running. It returns their logs.
func testMirrorUnderKills(t *testing.T, address string, database *sql.DB, interruptDatabase func()) (logs string) {
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1")
	initialRows := n.importLargeRows()
	stopWriter := n.startWriter()
	arguments := []string{"mirror", changedRuntime, "--database", address, "--history"}
	observer := n.newChangeConsumer(nil)
	waitForCommit := func() {
		var first, cursor string
		_ = database.QueryRow("SELECT cursor FROM mirror_state").Scan(&first) // The table may not exist yet.
		n.waitUntil("the mirror has committed", func() bool {
			return database.QueryRow("SELECT cursor FROM mirror_state").Scan(&cursor) == nil && cursor != first
		})
		if entries, round, err := readMirror(database); err == nil {
			observer.histories[round] = entries
		}
	}
	for len(observer.histories) < 5 {
		killed := n.start(arguments...)
		waitForCommit()
		require.NoError(t, killed.Process.Kill())
		require.Equal(t, -1, killed.wait(), killed.stderr.String())
	}

	mirrors := []*process{n.start(arguments...), n.start(arguments...)}
	for range 2 {
		waitForCommit()
		interruptDatabase()
		for range 5 {
			waitForCommit()
		}
	}
	var report struct{ Round uint64 }
	n.runJSON(&report, append(arguments, "--once")...)
	for _, mirror := range mirrors {
		require.NoError(t, mirror.Process.Signal(syscall.SIGTERM))
		require.Zero(t, mirror.wait(), mirror.stderr.String())
		logs += mirror.stderr.String()
	}

	executed := stopWriter()
	n.runJSON(&report, append(arguments, "--once")...)
	entries, round, err := readMirror(database)
	require.NoError(t, err)
	require.Equal(t, report.Round, round)
	require.GreaterOrEqual(t, round, executed[len(executed)-1].Round)
	observer.histories[executed[len(executed)-1].Round] = maps.Clone(entries)
	observer.requireHistories(initialRows, executed)

	var firstRound uint64
	require.NoError(t, database.QueryRow("SELECT first_round FROM history_ranges WHERE last_round IS NULL").Scan(&firstRound))
	for _, change := range executed {
		if change.Round > firstRound {
			var value []byte
			require.NoError(t, database.QueryRow("SELECT value FROM entry_history WHERE key = $1 AND round = $2", change.Key, change.Round).Scan(&value))
			require.Equal(t, change.Type == "delete", value == nil)
			require.True(t, value == nil || string(value) == string(change.Value))
		}
	}
	require.Contains(t, n.runFailing(1, "mirror", "claims", "--database", address), `it mirrors runtime="kv-copy"`)
	return logs
}

func TestMirrorInSQLiteEqualsOneRoundThroughKills(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "mirror.db")
	database, err := sql.Open("sqlite", path+"?_pragma=busy_timeout(60000)")
	require.NoError(t, err)
	testMirrorUnderKills(t, "sqlite:"+path, database, func() {
		_, err := database.Exec("VACUUM")
		require.NoError(t, err)
	})
}
