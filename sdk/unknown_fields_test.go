package sdk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
)

// These rows exist only after an upgrade that an earlier release accepted, or that skipped the check.
func TestGetAndSetFailRatherThanLoseAValue(t *testing.T) {
	type (
		first struct {
			Count int64  `sdk:"count"`
			Site  string `sdk:"site"`
			Note  string `sdk:"note"`
		}
		boxed struct {
			Boxes counter `sdk:"boxes"`
			Loose int64   `sdk:"loose"`
		}
		latest struct {
			Units int64 `sdk:"units"`
		}
	)
	table := sdk.NewTable[latest]("",
		sdk.Migrate(func(old first) latest { return latest{old.Count} }),
		sdk.Migrate(func(old boxed) latest { return latest{old.Boxes.Count} }))
	getRow := func(tx *sdk.Transaction) { table.Get(tx, "k") }
	setRow := func(tx *sdk.Transaction) { table.Set(tx, "k", latest{20607}) }
	for name, test := range map[string]struct {
		stored, expected string
		handle           func(*sdk.Transaction)
	}{
		"Get selects a migration that skips a declared field": {`{"units":1,"site":"s","note":"n"}`, "would replace without reading", getRow},
		"Set selects that migration":                          {`{"units":1,"site":"s","note":"n"}`, `field "units"`, setRow},
		"Set would store a row of an earlier type":            {`{"boxes":{"count":1},"loose":1,"site":"s","note":"n"}`, "would have the earlier type", setRow},
		"Set would delete the parent of an unknown field":     {`{"boxes":{"count":1,"lot":"l"},"loose":1}`, `field "lot"`, setRow},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() { require.Contains(t, recover(), test.expected) }()
			executeOnRow(t, test.stored, test.handle)
		})
		require.Equal(t, `{"units":20607}`, executeOnRow(t, test.stored, func(tx *sdk.Transaction) {
			table.Delete(tx, "k")
			setRow(tx)
		}))
	}
}
