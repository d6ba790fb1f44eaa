# An old migration read rows that lack added fields

Found by an independent test (a model). After `{count, note}`, a migration to `{units, note}`, two added fields and the
removal of `note`, the row `{"units":20607,"note":"cold"}` was read as `{count, note}`. `Get` returned 0, and `Set` stored it.

## Cause

A row stores no type, and the SDK selects the one that fits it best. The upgrade check made that selection only for a row
with all of the running type's fields, and looked at a stored row only if it had a removed field. The same gap let the row
`{amount}` tie between `{amount, total}` and the migration from `{amount, fee}`, which then never ran.

## Options

| Option | Verdict |
| --- | --- |
| A type tag in each row | Existing rows and deployed modules have none, so the check would still be needed. Not built |
| A better selection rule | `{b, n}` has the same counts whether it predates or follows a migration, so no rule is right for both. Deployed modules also keep the old rule. Not built |
| Keep the rule, and prove at the upgrade that it is right for every row | Chosen |

## Fix

`schema.Upgrade` works on shapes: types that stand for sets of rows. It starts from each stored row and each new row, applies
the writes of the running and of all enacted code, and requires that the new code selects the successor of the type that read
the row before, or a migration written for exactly that row. Nulls and array lengths change the counts, and there are
exponentially many combinations. The counts add up and are ordered lexicographically, so `computeLowestMargin` finds the worst
row of a shape in one pass.

It also showed that an empty array let a string be read as bytes, if the two types differed only there and in the array's
elements. That is refused now.

The new SDK keeps the rule. `Get` panics if the selected migration skips a field that the table's type declares.

## Tests

`TestAcceptedUpgradesKeepEveryValue` runs seeded chains of upgrades, activations and writes on the real `Get` and `Set`, against
a model. 6,000 chains, with 55,141 activated versions, passed; the default is 300. With the old check it fails.
`TestUpgradeIsCheckedForEveryReachableRow` and `TestGetAndSetFailRatherThanLoseAValue` hold the single cases. The reproduction
script passed in its one rerun: version 4 is refused.

The model found one more change of an answer, which stays. A field that a row has never stored reads as zero, and as nil once it
becomes a pointer. No stored value is involved, so the model does not generate that case.

## Cost and limits

More upgrades read rows: any change of a table that has migrations. Some need a further migration. Two types that differ only
inside a slice or a pointer still share the rows in which it is empty, and docs/sdk.md says so.
