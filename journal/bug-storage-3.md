# Pruning deleted the blocks of rounds that were kept

Found by an independent test (a model). A host with an old disk and slow fsyncs reported a complete backfill, but lacked
recent receipts.

**Cause.** `PruneRounds` read the oldest kept round's height, and deleted the blocks below it four excisions later.
`FillGap` stored lower rounds meanwhile. A reading found a second way: a placeholder holds a later block than the rounds
after it, so its height is no lower bound.

**Fix.** A mutex excludes `FillGap` during `PruneRounds`. The bound is the lowest height up to the first real proof. The
migration to format version 3 marks rounds that lost their block as missing, so the backfill fetches them again.

**Test.** `TestPruningKeepsTheBlocksOfRoundsThatAreFilledMeanwhile` failed 5 of 5 times before the fix. Its first form
held only the first excision and passed without the fix, so it now holds each.
`TestPruningKeepsTheBlocksOfTheRoundsAfterAPlaceholder` failed too.

**Rerun.** The script passed in its one run, which has six syncs.

**Cost.** A backfill pauses during a pruning.
