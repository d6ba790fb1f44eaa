# The start of a sync deleted the only write logs of finalized rounds

Found by an independent test (a model). The only surviving host had a damaged state, and started once before an older backup was
restored. It then stayed at round 128 of 318, and the runtime did not resume.

**Cause.** `startSpool` took every write log between the state's round plus 128 and the tip for an abandoned spool. After a quarantine
the state is at round 0, so those were the host's own.

**Fix.** A sync deletes only the write logs from the base of its own previous pass. All others stay until a durable state has passed
them, when the ordinary pruning applies. No other code deletes write logs above the durable state.

**Test.** `TestSyncKeepsTheWriteLogsThatItDidNotSpool` and `TestSyncDeletesOnlyTheSpoolOfItsAbandonedPass` failed before the fix.

**Rerun.** The script passed in its one run.

**Cost.** The spool of a process that ended before it ingested a range stays on disk until a sync completes.
