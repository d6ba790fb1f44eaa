package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
)

// undeclaredRow stems from a table that a transaction of the earlier code declared.
const undeclaredRow = `{"count":20607,"note":""}`

func TestRowsOfATableThatNoEarlierSchemaDeclaresAreChecked(t *testing.T) {
	next := describeTable[renamed](t)
	require.Empty(t, Upgrade{Earlier: []*Schema{next}, Next: next}.ListNewTables())
	require.Equal(t, []string{"t/"}, Upgrade{Earlier: []*Schema{{}}, Next: next}.ListNewTables())
	require.ErrorContains(t, next.CheckRow([]byte("t/k"), []byte(undeclaredRow), true), "removed or renamed")
}

func TestUpgradeCoversAnUndeclaredTableThatIsEmptyAtTheCheck(t *testing.T) {
	// The SDK of 50018ec encodes a module without a table at package level like this.
	earlier, err := Decode([]byte(`{"version":1,"full_readers":[],"tables":[],"events":[]}`))
	require.NoError(t, err)
	current, err := Decode(sdk.EncodeSchema(nil))
	require.NoError(t, err)
	next := describeTable[renamed](t)

	require.ErrorContains(t, Upgrade{Earlier: []*Schema{earlier}, Next: next}.CheckOmittedTables(), `may declare table "t/"`)
	require.ErrorContains(t, Upgrade{Earlier: []*Schema{earlier, next}, Next: next}.CheckOmittedTables(), `may declare table "t/"`)
	require.ErrorContains(t, Upgrade{Earlier: []*Schema{earlier}, Next: earlier}.CheckOmittedTables(), "may declare a table")
	samePrefix := describeTable[renamed](t)
	samePrefix.MayOmitTables = true
	require.ErrorContains(t, Upgrade{Earlier: []*Schema{samePrefix}, Next: next}.CheckOmittedTables(), `may declare table "t/"`)
	require.NoError(t, Upgrade{Earlier: []*Schema{current}, Next: next}.CheckOmittedTables())
}

func TestModuleWithoutTablesMayDropAnUndeclaredTable(t *testing.T) {
	next, err := Decode(sdk.EncodeSchema(nil))
	require.NoError(t, err)
	require.ErrorContains(t, Upgrade{Earlier: []*Schema{{MayOmitTables: true}}, Next: next}.CheckOmittedTables(), "no longer declares")
	require.NoError(t, Upgrade{Earlier: []*Schema{next}, Next: next}.CheckOmittedTables())
}
