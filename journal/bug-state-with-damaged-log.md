# A damaged round log made an intact state unusable

An independent test (a model) found it by reading. The tests below then showed it: after one flipped bit in the receipts of round 1, the only holder
started at round 0, and `backup --offline` found no state.

**Cause.** The state's header and proof are in the round log, so the quarantine of the log included the state. Pebble also reads nothing after a damaged
record of a write-ahead log or `MANIFEST`, and the newest round is usually in the write-ahead log.

**Fix.** Only the log is quarantined. Each start copies from the damaged logs the state's round, the later rounds, and the proposals after them, and
checks the state root as usual. `backup --offline` does the same in memory. When a damaged log is opened, a synced record with one flipped bit is corrected
by its checksum. Searching for the next valid record was rejected, because a transaction's payload can imitate one.

**Tests.** `TestOnlyHolderKeepsItsStateWhenItsLogIsDamaged`, for a table, a write-ahead log and a `MANIFEST`, and
`TestRoundsAndProposalsAboveTheStateAreCopiedFromADamagedLog` failed before the fix.

**Rerun.** On a real network, three hosts were killed, two were wiped, and one bit of the third's write-ahead log was flipped. Before the fix, the backup failed
and a read timed out. After it, both succeeded and rounds resumed, as they did with a flipped bit in the `MANIFEST`. Each case ran once.

**Cost.** While a damaged log exists, each start of that runtime opens it once more.

If the state's own round and the next are unreadable, the state is set aside as before: see [the next fix](bug-state-without-its-round.md).
