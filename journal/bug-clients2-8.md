# Backfilling seats told a scoped consumer that retained events were pruned

Found by an independent test (a model). Two of three hosts returned with empty disks. During their backfill a scoped
reader got 511 of 1,000 events, and exited with 0.

**Cause.** A host refused every missing round with `PRUNED`, also one that it was about to fetch. A quorum of such seats
made that the final answer, and the reader took it for the start of the history.

**Fix.** While its backfill is pending, a host refuses a missing round's outcomes, and a round without a proof, with the
retryable `SYNCING`. A missing receipt is still refused with `PRUNED`, since any one holder can answer that request.

**Test.** `TestHostCallsNoEventsPrunedWhileItsBackfillMayFetchThem` failed before the fix.

**Rerun.** The script passed in its one run.

**Cost.** A reader that asks a backfilling host for events that really are pruned waits until the backfill ends.
