# An offline backup or a refused restore migrated the round log

Found by an independent test (a model).

## Symptom

After `runtime backup --offline` or a refused `runtime restore`, the binary of a 50018ec node could not open its round log,
which now had format 3. A refused restore also wrote the backup's modules. With only a round log left, `--offline` said that
the node holds no state, although a start would rebuild it.

## Cause

Both commands opened the databases as a start does, which migrates, replays and compacts them.

## Fix

They open the runtime's directory through `store.NewCopyOnWriteFS`, which reads the files and keeps every change in memory.
Pebble's read-only mode would not do, because the state must first replay the rounds that a crash has lost. A restore writes
only after it has accepted the backup. `--offline` rebuilds a missing state from the write logs, and otherwise says that
neither exists.

## Tests

`TestOfflineReadChangesNoFileOfARelease` and `TestRefusedRestoreChangesNoFile` compare the hashes of all files.

## Cost

The replayed rounds stay in memory until the command ends.
