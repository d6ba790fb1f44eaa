package schema

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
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
	upgrade := Upgrade{Earlier: []*Schema{{}}, Next: describeTable[renamed](t)}
	var violation error
	if upgrade.CheckTypes() == nil && upgrade.Next.CheckRow([]byte("t/k"), []byte(undeclaredRow), true) != nil {
		violation = errors.New("the accepted upgrade loses a value of a later row")
	}
	knownbug.ExpectFailure(t, "table-inside-function", "loses a value of a later row", violation)
}
