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

**Still open.** Without the outcomes or the write log, the state revives no runtime (`TestOpenBugStateRevivesNoRuntimeWithoutTheDataOfItsRound`).
The header holds only their hashes, and executing the round again needs the parent state, which the commit has overwritten. Starting from the proof alone was
rejected after reading the code, not tried: the spool of every sync, also in the releases, fetches its base round whole, and that is the tip of a stopped runtime.
No second host could sync, so no quorum would form. A fix must let the sync, the backfill and the receipt lookup accept a tip without outcomes.
If the proof is lost and no validator has it, nothing ties the rows to the genesis file, so the command refuses them.
