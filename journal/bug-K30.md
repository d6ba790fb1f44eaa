# K30: a chain that had stopped for good allowed no backup

Found by an independent test (a model). If a third of the validators lose their disks, the chain stops. `runtime backup` then waited without
a timeout, so intact compute nodes held confirmed data that no command could reach.

**Cause.** The command needed validators for the registry, the descriptors and the validator-set changes. A restarted compute node
also opens no runtime without them.

**Fix.** `runtime backup --offline` reads a stopped node's files, replays its round log, and verifies the result as any backup.
A compute node now stores the validator-set changes before the block that needs them. Without `--offline` the command fails
after 30 s, and names that flag. A silent switch to the files was rejected, since a timer would then report stale backups as good.

**Test.** `TestKilledNodeGivesABackupWhenNoValidatorIsLeft` changes the validator set, kills every node, and compares the offline
export with the last online one. 50018ec has no such flag.

**Cost.** A compute node rewrites one file at each validator-set change.

**Limit.** The chain does not resume. Validators that have forgotten their votes can sign a conflicting block, so no
automatic recovery is safe; this stays a limit. A node that never ran this release lacks the stored changes.
