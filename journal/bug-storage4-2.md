# A host that became an archive was ready without the rounds that it had pruned

Found by an independent test (a model). An operator set `archive` on a second host, waited for `/readyz`, and replaced the first
archive's disk. That lost 80 of 81 events. Raising `receipt_retention` or `receipt_retention_mib` had the same defect.

**Cause.** The backfill visits only marked gaps, and pruning leaves no mark.

**Fix.** Before its first pruning, a start stores its retention in the round log. If either limit is higher than the stored one, it marks
the first round. It also deletes the commitments that an interrupted pruning has left without outcomes, which would hide that gap.
Marking at every start was rejected: a host that prunes by size would fetch the same rounds again, or wait for a dead host, after each restart.

**Test.** `TestHostBackfillsItsPrunedRoundsAfterItsRetentionIsRaised` failed for all three settings before the fix.
`TestHostAwaitsNoDeadHostForItsPrunedRoundsUnlessItsRetentionIsRaised` covers the ordinary restart.

**Rerun.** The script passed in its one run.

**Cost.** One record in format version 3, and one fsync at a start with a changed retention. After a raise, the host is unready until its backfill ends.
