# One dead host kept the others unready, for rounds that had expired (fixed in part)

Found by an independent test (a model); the fixes for [K2](bug-K2.md) and [clients2-8](bug-clients2-8.md) caused it. In a quiet runtime with one dead
host, each upgraded or wiped host stayed unready, and `events` without a cursor waited.

**Cause.** A host's oldest round is within the retention, and does not show the time of its parent. So the host took the parent for a retained round,
and waited for every host to deny it.

**Fix.** If a host does not answer, the node asks the validators for the round's header. They keep each runtime's latest 512, and a proved time
beyond the retention closes the gap. Believing the other hosts that they pruned the round was rejected: only a proof shows absence.

**Test.** `TestBackfillAwaitsNoDeadHostForARoundThatHasExpired` failed before the fix.

**Second fix.** After a burst of over 512 rounds the validators may lack that header. So pruning keeps the header of the newest pruned round,
and a host attaches it to its `NotFound`, which earlier releases ignore. The receiver checks it against its oldest round's parent hash, and stores it too.
`TestBackfillAwaitsNoDeadHostForARoundThatAnotherHasPruned` failed before.

**Still open.** An earlier release kept no such header, so after such a burst no node may hold a proof. The wait then lasts until the oldest round expires or
the host is suspended. `TestBackfillAwaitsNoDeadHostForAnExpiredRoundWithoutAProof` is expected to fail.

**Cost.** One query of the validators for each failed attempt at a gap, and one fsync for each pruning.
