package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/verify"
)

var errInjected = errors.New("injected failure")

// interceptedDatabase passes each COMMIT of a mirror to handleCommit.
type interceptedDatabase struct {
	Database
	handleCommit func(commit func() error) error
}

type interceptedConnection struct {
	connection
	database interceptedDatabase
}

func (d interceptedDatabase) connect(ctx context.Context) (connection, error) {
	opened, err := d.Database.connect(ctx)
	return interceptedConnection{opened, d}, err
}

func (interceptedDatabase) isTransient(err error) bool { return errors.Is(err, errInjected) }

func (c interceptedConnection) ExecContext(ctx context.Context, statement string, arguments ...any) (result sql.Result, err error) {
	execute := func() error {
		result, err = c.connection.ExecContext(ctx, statement, arguments...)
		return err
	}
	if statement == "COMMIT" {
		return nil, c.database.handleCommit(execute)
	}
	_ = execute() // It sets the results.
	return result, err
}

func TestTableEqualsOneRoundWhenAnyCommitFails(t *testing.T) {
	for _, commitsBeforeFailure := range []bool{false, true} {
		t.Run(fmt.Sprint("commits=", commitsBeforeFailure), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.putLargeValues()
			commitCount, stagedCount, isRunning := 0, 0, true
			f.config.KeepsHistory = true
			// Each connection initializes the tables, commits one batch and fails at the next.
			f.config.Database = interceptedDatabase{f.database, func(commit func() error) error {
				f.requireFinalizedRound()
				commitCount++
				if commitCount%3 != 0 || commitsBeforeFailure {
					require.NoError(t, commit())
				}
				f.requireFinalizedRound()
				if f.hasTable(stagingTable) {
					stagedCount++
				}
				if isRunning {
					f.finalizeChanges(fmt.Sprint("a=", commitCount), fmt.Sprint("z=", commitCount), fmt.Sprintf("m%02d", commitCount%2*45+commitCount%5))
				}
				if commitCount%3 == 0 {
					return errInjected
				}
				return nil
			}}
			for snapshot := range 2 {
				isRunning, stagedCount = true, 0
				_, err := f.runMirror()
				require.NoError(t, err)
				require.Positive(t, stagedCount)
				isRunning = false
				f.mirrorToTip()
				f.requireHistories()
				f.expireCursors("m20", fmt.Sprint("b=", snapshot))
			}
			require.Contains(t, f.log.String(), "the cursor has expired")
			require.Contains(t, f.log.String(), errInjected.Error())
		})
	}
}

func TestSecondMirrorCannotApplyAnOldBatch(t *testing.T) {
	f := newFixture(t)
	f.config.KeepsHistory = true
	f.mirrorToTip()
	f.finalizeChanges("a=1")
	stale := &tables{connection: f.connect(), identity: identity{f.config.ChainID, "kv"}}
	require.NoError(t, stale.initialize(t.Context(), true))
	batch, err := f.config.Client.FetchChanges(t.Context(), f.AdminKey, "kv", stale.state.cursor)
	require.NoError(t, err)
	f.finalizeChanges("a=2")
	f.mirrorToTip()
	require.ErrorIs(t, stale.applyBatch(t.Context(), stale.encodeBatch(batch)), errConcurrentWriter)
}

func TestConcurrentMirrorsShareADatabase(t *testing.T) {
	f := newFixture(t)
	f.config.KeepsHistory = true
	f.putLargeValues()
	for step := range 3 {
		f.finalizeChanges(fmt.Sprint("a=", step), fmt.Sprint("m1", step))
		f.CommitBlock()
		var mirrors errgroup.Group
		for range 3 {
			mirrors.Go(func() error { _, err := Run(t.Context(), f.config); return err })
		}
		require.NoError(t, mirrors.Wait())
		require.EqualValues(t, len(f.ListRounds("kv"))-1, f.requireFinalizedRound())
	}
	f.requireHistories()
	require.Equal(t, []string{"3"}, f.queryRows("SELECT count(*) FROM entry_history WHERE key = 'a'"))
}

func TestNewSnapshotKeepsTheUsersViewsAndIndexes(t *testing.T) {
	f := newFixture(t)
	f.finalizeChanges("a=1", "b=2")
	f.mirrorToTip()
	f.execute("CREATE VIEW report AS SELECT key FROM entries; CREATE INDEX by_value ON entries (value)")
	f.expireCursors("a", "c=3")
	f.mirrorToTip()
	require.Equal(t, []string{"b", "c"}, f.queryRows("SELECT key FROM report ORDER BY key"))
	f.execute("DROP INDEX by_value")
}

func TestUnsuitableDatabasesAreRefusedUnchanged(t *testing.T) {
	address := createDatabase(t)
	f := newFixtureOn(t, address, mocknet.Options{})
	requireRefusal := func(refused *fixture, expected string) {
		_, err := refused.runMirror()
		require.ErrorIs(t, err, ErrUnsuitableDatabase)
		require.ErrorContains(t, err, expected)
	}
	f.execute("CREATE TABLE entries (note text)")
	requireRefusal(f, "it has table=entries but no table=mirror_state")
	require.False(t, f.hasTable(stateTable))
	f.execute("DROP TABLE entries")
	f.finalizeChanges("a=1")
	f.mirrorToTip()

	requireRefusal(newFixtureOn(t, address, mocknet.Options{ChainID: "other"}), `not runtime="kv" of chain_id="other"`)
	sameChainID := newFixtureOn(t, address, mocknet.Options{})
	sameChainID.finalizeChanges("a=2")
	sameChainID.finalizeChanges("b=2")
	_, err := sameChainID.runMirror()
	require.ErrorIs(t, err, verify.ErrFork)
	f.config.Runtime, f.config.ForcesSnapshot = "claims", true
	requireRefusal(f, `it mirrors runtime="kv"`)
	f.config.Runtime, f.config.ForcesSnapshot = "kv", false
	f.mirrorToTip()

	f.execute("DROP TABLE entries")
	requireRefusal(f, "it has lost table=entries")
	f.execute("UPDATE mirror_state SET schema_version = 2")
	requireRefusal(f, "schema_version=2")
}

func TestMistypedRuntimeDoesNotClaimTheDatabase(t *testing.T) {
	f := newFixture(t)
	f.config.Runtime = "vk"
	_, err := f.runMirror()
	require.ErrorContains(t, err, "vk")
	f.config.Runtime = "kv"
	f.mirrorToTip()
}

func TestScopedRoleMirrorsItsScopes(t *testing.T) {
	f := newFixture(t)
	north, south := f.GrantRoles("claims", "provider:north"), f.GrantRoles("claims", "provider:south")
	f.SubmitClaims(north, "north", "fund", "c1")
	f.SubmitClaims(south, "south", "fund", "c2")
	f.ElectCommittee("claims", 1, 3, 2)
	const listClaims = "SELECT key FROM entries WHERE key LIKE 'claim/%'"
	f.config.Runtime, f.config.Key, f.config.KeepsHistory = "claims", north, true
	_, err := f.runMirror()
	require.NoError(t, err)
	require.Equal(t, []string{"claim/north/c1"}, f.queryRows(listClaims))

	f.config.Key = south
	_, err = f.runMirror()
	require.ErrorIs(t, err, client.ErrInvalidCursor)
	require.Equal(t, []string{"claim/north/c1"}, f.queryRows(listClaims))
	f.config.ForcesSnapshot = true
	_, err = f.runMirror()
	require.NoError(t, err)
	require.Equal(t, []string{"claim/south/c2"}, f.queryRows(listClaims))
}

func TestAddressErrorsHaveNoPassword(t *testing.T) {
	f := newFixture(t)
	f.mirrorToTip()
	f.config.IdleTimeout = 100 * time.Millisecond
	// The directory has no socket.
	parameters := "?host=" + t.TempDir()
	for address, expected := range map[string]string{
		"postgres://user:hidden@/db" + parameters:                        "no progress within timeout=100ms",
		"postgres:///db" + parameters + "&password=hidden":               "no progress",
		"postgres://user:hidden@/db" + parameters + "&connect_timeout=x": "address is invalid",
		"postgres://user:hidden%zz@/db" + parameters:                     "address is invalid",
		"postgres://user:1/hidden@/db" + parameters:                      "address is ambiguous",
		"postgres://user:a@hidden@/db" + parameters:                      "address is ambiguous",
		"mysql://user:hidden@/db":                                        "must have the form",
		"user=a password=hidden":                                         "must have the form",
		"sqlite:":                                                        "names no file",
	} {
		var err error
		if f.config.Database, err = ParseDatabase(address); err == nil {
			_, err = f.runMirror()
		}
		require.ErrorContains(t, err, expected, address)
		require.NotContains(t, err.Error()+f.log.String(), "hidden")
	}
}
