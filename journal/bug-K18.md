# Damage to one runtime's files stopped the whole node

A known issue of 50018ec, confirmed by an independent test (a model).

## Symptom

A missing table, or a damaged `OPTIONS` or `MANIFEST`, of one runtime ended the node at every start: 6 of 17 kinds of damage.
`runtime restore` failed on such a node too. A full disk ended a node with a panic.

## Cause

Pebble marks few errors of `Open` as corruption, so the node took the others for failures of the host. `OPTIONS` has no
checksum, so damage in it looks like other settings. Pebble reports a failed write through `Fatalf` or a panic.

## Fix

Once `store.OpenPebble` holds the lock, an error that does not come from the operating system, or a missing file, is damage.
The node then sets that runtime's database aside and syncs. `OPTIONS` holds no data and is not read. `runtime restore` sets
damaged databases aside in the same way, and `runtime backup --offline` fails with the cause. A first version missed a damaged
table that only the restore's own write reads, so the restore now tries that write in memory first.

A failed write to a log never reaches Pebble. It goes to one handler, as do failed flushes and compactions, which prints the
cause and exits with status 1.

## Tests

`TestNodeWithAMissingTableStartsAndRecoversOnlyThatRuntime`, `TestMissingFileOfAStateIsDamage`, `TestRestoreReplacesADamagedDatabase`,
`TestRestoreSucceedsWithAnyDamagedTableOfTheRoundLog` and `TestFailedWriteToALogEndsTheProcessWithAnError`. `TestLockedOrUnreadableStateIsNotDamage` guards against false alarms.

## Cost

A failed write ends the process without an orderly shutdown, which is as safe for the files as a crash.
