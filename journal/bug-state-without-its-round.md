# An intact state was unreachable without the record of its round

A developer (a model) left it open with [the fix for damaged logs](bug-state-with-damaged-log.md). After one flipped bit in the commitment of the newest
round, the only holder set its intact state aside, and `backup --offline` failed with "no readable record of the state's round".

**Cause.** The backup took the proof only from the round log, never read `state.damaged`, and required the round's outcomes and write log, although the
rows are verified against the header's state root alone.

**Fix.** `backup --offline` reads the proof and the data separately from every log, since they are in different tables. It fetches a missing proof from the
validators. With the data the backup is complete, and revives the runtime. Without it the header omits `data`, and only `export-backup` accepts the file.
The command then exits with an error and replaces no restorable backup, so that a scheduled job cannot lose the last useful one.
`state.damaged` can also be a state that really is damaged. So it is used only if it is newer and a full pass has verified it; otherwise the backup is as before.

**Tests.** `TestStateIsReadableWithoutTheRecordOfItsRound`, formerly an expected failure, and `internal/storage/backup/lost_round_test.go`.
On a devnet with two emptied hosts, a damaged commitment table ended in a revived runtime, and a deleted round log in a verified export.

**Cost.** A newer quarantined state is read twice. With a lost proof and no validator, the command waits 30 s before it fails or takes the older state.
The format version is unchanged; earlier releases refuse a file without `data`.

## The second fix: a revival without the round's data

The first fix left such a state unable to revive its runtime. The header holds only the hashes of the outcomes and the write log, and executing the round again
needs the parent state, which the commit has overwritten. Starting from the proof alone had been rejected after reading the code. A developer (a model) then tried it.

**Cause.** The round log could hold a proof only together with its outcomes. Every sync fetched its base round whole, although it applies only later write logs.

**Fix.** The log has a separate table for the proof of a state. For everything else that round is an ordinary gap, so receipts, events and the backfill treat it
as they treat any lost round. A restore, the salvage of a damaged log, and a sync whose base is the newest round and is denied, store such a proof.
`restore` accepts the file without `data`, and an online backup of such a tip writes one. The command now exits with 0, unless the whole log is lost, which can hide later rounds.

Replay protection needs nothing from the outcomes: executed IDs and idempotency keys are rows under the state root.

The first version would have stopped a node whose older rounds had all expired, because the pruning expected a commitment at the state's round
(`TestPruningWaitsForARoundAfterAStateProof`).

**Tests.** `TestStateIsRestoredWithoutTheDataOfItsRound`, formerly an expected failure, and `internal/compute/lost_round_test.go`. On a devnet with four of five hosts
wiped and the fifth's round log deleted, all were ready 6 s after the restore. The lost round's keyed deposit, repeated, gave "has executed in round=10, but its
receipt is unavailable", and the balance did not change. With only the write log damaged, the runtime resumed without a restore and kept the receipt.

**Cost.** Such a sync waits 1.5 s for the data first, and its proof is never pruned. Hosts of earlier releases cannot sync until a later round exists.
If the validators lack the proof, a syncing host stores a placeholder and proves no read before the next round, which a retired runtime never has.
If the holder has lost the proof too, nothing ties the rows to the genesis file, so the backup refuses them.
