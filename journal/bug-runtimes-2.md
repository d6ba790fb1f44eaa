# Set stored a row that the next Get read with an old migration

Found by an independent test (a model). `Set` stored `{"units":20607,"site":"north","note":"cold"}`, with two fields that an
earlier version had removed. That fitted the first version's `{count, site, note}` best, so the next `Get` returned 0.

The check looked at a row only as it was stored, and `Set` did not look at what it had merged.

The [check](bug-runtimes-1.md) now also requires that the table's own type reads all that its writes can make of a row. That
includes an object which was null meanwhile, and so lost a removed field that had kept a migration from fitting. The new SDK's
`Set` repeats the selection on its result, and panics unless that gives the table's own type.

Tests: `TestUpgradeIsCheckedForEveryReachableRow`, `TestGetAndSetFailRatherThanLoseAValue` and
`TestAcceptedUpgradesKeepEveryValue`. The reproduction script passed in its one rerun.

Cost: `Set` decodes a row once more for each type, if the table has migrations and the stored row does not fit exactly. Not measured.
