//go:build postgres

package e2e

import (
	"database/sql"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/postgres"
)

func TestPostgresMirrorEqualsOneRoundThroughKillsAndCrashes(t *testing.T) {
	server := postgres.Start(t, "UTF8")
	database, err := sql.Open("pgx", server.Address)
	require.NoError(t, err)
	// No query gets a connection from before a crash.
	database.SetMaxIdleConns(0)
	logs := testMirrorUnderKills(t, server.Address, database, func() {
		server.Crash()
		server.Resume()
	})
	require.Contains(t, logs, "the database has failed, and the mirror retries")
	require.NotContains(t, logs, postgres.Password)
}
