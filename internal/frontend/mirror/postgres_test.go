//go:build postgres

package mirror

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/testing/postgres"
)

func init() {
	createDatabase = func(t *testing.T) string { return postgres.Start(t, "UTF8").Address }
}

func TestPermanentFailuresOfPostgresEndTheMirror(t *testing.T) {
	address := createDatabase(t)
	f := newFixtureOn(t, address, mocknet.Options{})
	for address, expected := range map[string]string{
		strings.Replace(address, "@", "x@", 1): "password authentication failed",
		address + "x":                          "does not exist",
		address + "?search_path=absent":        "no schema has been selected",
		postgres.Start(t, "LATIN1").Address:    "encoding=LATIN1",
	} {
		var err error
		f.config.Database, err = ParseDatabase(address)
		require.NoError(t, err)
		_, err = f.runMirror()
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error()+f.log.String(), postgres.Password)
	}
}

func TestEachSchemaHoldsItsOwnMirror(t *testing.T) {
	address := createDatabase(t)
	first, second := newFixtureOn(t, address, mocknet.Options{}), newFixtureOn(t, address+"?search_path=other,public", mocknet.Options{ChainID: "other"})
	first.execute("CREATE SCHEMA other")
	first.finalizeChanges("a=1")
	first.mirrorToTip()
	second.finalizeChanges("b=2")
	second.mirrorToTip()
	second.expireCursors("c=3")
	second.mirrorToTip()
	first.mirrorToTip()
}
