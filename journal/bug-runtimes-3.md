# A migration that renamed a struct deleted its removed fields

Found by an independent test (a model). `info.allergens` had been removed and survived each `Set`, until a migration renamed
`info` to `details`. The next `Set` deleted it.

`Set` keeps an unknown field only if the new value has an object in the same place. The check refused a field that would be
overwritten, but not one whose parent disappeared.

The [check](bug-runtimes-1.md) now refuses both, also where the whole row becomes a scalar or an array. The new SDK's `Set` panics
in both cases. It cannot move the field, since only the migration's function knows where the struct went. A migration that reads
the field is accepted.

Tests: `TestUpgradeIsCheckedForEveryReachableRow`, `TestGetAndSetFailRatherThanLoseAValue` and
`TestAcceptedUpgradesKeepEveryValue`. The reproduction script passed in its one rerun.

Cost: after `--allow-data-loss`, a method that means to drop such a field must call `Delete` before `Set`.
