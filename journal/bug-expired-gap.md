# One dead host kept the others unready, for rounds that had expired (fixed in part)

Found by an independent test (a model); the fixes for [K2](bug-K2.md) and [clients2-8](bug-clients2-8.md) caused it. In a quiet runtime with one dead
host, each upgraded or wiped host stayed unready, and `events` without a cursor waited.

**Cause.** A host's oldest round is within the retention, and does not show the time of its parent. So the host took the parent for a retained round,
and waited for every host to deny it.

**Fix.** If a host does not answer, the node asks the validators for the round's header. They keep each runtime's latest 512, and a proved time
beyond the retention closes the gap. Believing the other hosts that they pruned the round was rejected: only a proof shows absence.

**Test.** `TestBackfillAwaitsNoDeadHostForARoundThatHasExpired` failed before the fix.

**Still open.** If the runtime has over 512 retained rounds and the validators have pruned the block, the wait lasts until the oldest round expires or
the host is suspended. That is short under steady traffic, and up to the retention after a burst. Hosts would have to keep and serve the header
of their newest pruned round, which was not tried. `TestBackfillAwaitsNoDeadHostForAnExpiredRoundWithoutAProof` is expected to fail.

**Cost.** One query of the validators for each failed attempt at a gap.
