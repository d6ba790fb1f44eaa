package mirror

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

// createDatabase returns the address of an empty database. The build tag postgres replaces it.
var createDatabase = func(t *testing.T) string { return "sqlite:" + filepath.Join(t.TempDir(), "odd ?#%name.db") }

// databaseFixture has a connection of its own, like a user's.
type databaseFixture struct {
	t        *testing.T
	database Database
	reader   connection
}

func openDatabase(t *testing.T, address string) *databaseFixture {
	database, err := ParseDatabase(address)
	require.NoError(t, err)
	f := &databaseFixture{t: t, database: database}
	f.reader = f.connect()
	return f
}

func (f *databaseFixture) connect() connection {
	opened, err := f.database.connect(f.t.Context())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// queryRows returns each row's columns as text, separated by "|".
func (f *databaseFixture) queryRows(statement string, arguments ...any) (lines []string) {
	rows, err := f.reader.(interface {
		QueryContext(context.Context, string, ...any) (*sql.Rows, error)
	}).QueryContext(f.t.Context(), statement, arguments...)
	require.NoError(f.t, err)
	columns, _ := rows.Columns()
	for rows.Next() {
		fields, targets := make([]string, len(columns)), make([]any, len(columns))
		for index := range targets {
			targets[index] = &sql.NullString{}
		}
		require.NoError(f.t, rows.Scan(targets...))
		for index, target := range targets {
			if fields[index] = "NULL"; target.(*sql.NullString).Valid {
				fields[index] = target.(*sql.NullString).String
			}
		}
		lines = append(lines, strings.Join(fields, "|"))
	}
	require.NoError(f.t, rows.Err())
	return lines
}

func (f *databaseFixture) execute(statement string) {
	_, err := f.reader.ExecContext(f.t.Context(), statement)
	require.NoError(f.t, err)
}

func (f *databaseFixture) hasTable(table string) bool {
	exists, err := f.reader.hasTable(f.t.Context(), table)
	require.NoError(f.t, err)
	return exists
}

// fixture mirrors the runtime "kv" of a mock network.
type fixture struct {
	*databaseFixture
	*mocknet.Network
	config Config
	log    bytes.Buffer
}

func newFixture(t *testing.T) *fixture {
	return newFixtureOn(t, createDatabase(t), mocknet.Options{})
}

func newFixtureOn(t *testing.T, address string, options mocknet.Options) *fixture {
	f := &fixture{databaseFixture: openDatabase(t, address), Network: mocknet.StartWithOptions(t, options)}
	networkClient, err := client.New(f.Genesis, client.Options{})
	require.NoError(t, err)
	t.Cleanup(networkClient.Close)
	f.config = Config{
		Database: f.database, Client: networkClient, Key: f.AdminKey, ChainID: f.Genesis.ChainId, Runtime: "kv",
		StopsAtTip: true, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
	}
	return f
}

func (f *fixture) runMirror() (Report, error) {
	f.CommitBlock()
	return Run(f.t.Context(), f.config)
}

// mirrorToTip requires that the table then equals the newest round.
func (f *fixture) mirrorToTip() {
	report, err := f.runMirror()
	require.NoError(f.t, err)
	require.EqualValues(f.t, len(f.ListRounds("kv"))-1, report.Round)
	require.Equal(f.t, report.Round, f.requireFinalizedRound())
	require.False(f.t, f.hasTable(stagingTable))
}

// requireFinalizedRound compares entryTable with the round of stateTable, and returns that, or 0 without the table.
func (f *fixture) requireFinalizedRound() (round uint64) {
	if !f.hasTable(entryTable) {
		return 0
	}
	require.NoError(f.t, f.reader.QueryRowContext(f.t.Context(), "SELECT round FROM mirror_state").Scan(&round))
	require.True(f.t, slices.Equal(f.listRows(round), f.queryRows("SELECT key, value FROM entries ORDER BY key")), "round=%d", round)
	return round
}

func (f *fixture) listRows(round uint64) (lines []string) {
	state := f.ListRounds("kv")[round].AcquireState()
	defer state.Release()
	require.NoError(f.t, state.Scan(protocol.EncodeApplicationRange(protocol.KeyRange{}), func(key, value []byte) bool {
		lines = append(lines, fmt.Sprintf("%s|%s", key[1:], value))
		return true
	}))
	return lines
}

// finalizeChanges takes "KEY=VALUE" for a write and "KEY" for a deletion.
func (f *fixture) finalizeChanges(changes ...string) *mocknet.Round {
	var transactions []*protocol.Transaction
	for _, change := range changes {
		if key, value, isWrite := strings.Cut(change, "="); isWrite {
			transactions = append(transactions, f.SignCall("kv", "put", fmt.Sprintf(`{"key":%q,"value":%s}`, key, value)))
		} else {
			transactions = append(transactions, f.SignCall("kv", "delete", fmt.Sprintf(`{"key":%q}`, key)))
		}
	}
	return f.FinalizeRound("kv", transactions...)
}

// putLargeValues makes a snapshot take two pages.
func (f *fixture) putLargeValues() {
	var changes []string
	for index := range 50 {
		changes = append(changes, fmt.Sprintf(`m%02d="%s"`, index, strings.Repeat("v", 60_000)))
	}
	f.finalizeChanges(changes...)
}

// expireCursors finalizes two rounds, of which the hosts keep only the second.
func (f *fixture) expireCursors(changes ...string) *mocknet.Round {
	f.finalizeChanges(changes...)
	last := f.finalizeChanges()
	f.FirstRound.Store(last.Number)
	return last
}
