# A host overwrote its only lost block before it had reported it

Found by an independent test (a model), which read [the fixes for restored validators](bug-known-5.md). The only intact compute node
followed a second chain, and was killed before a validator had answered its report. Nothing halted, and `get` returned the old value.

## Cause

- The first higher block overwrote `highest-block-v1.*`. The lost block then existed only in memory.
- One request could wait, and a report ended only with answers from over two thirds. A node that reached fewer repeated its oldest
  block for ever, and dropped the later ones.

## Fix

- After a start, a failed or silent feed, or a gap of 10 s in block time, the node copies its stored block to
  `highest-block-v1.replaced` before it overwrites it. The procedure for giving up rounds already covers that name.
- The block leaves the file once over two thirds have answered a report that began after its replacement. An earlier answer may
  predate the rollback. A block with a proved conflict stays.
- Reports alternate, one attempt each.
- The file holds 64 blocks. Beyond that, the block with the smallest gap to its successor's time is dropped, since a rollback stops the
  chain. Dropping the oldest or the newest would let a flapping link evict the lost block. It is still dropped if 64 unanswered
  interruptions each lasted longer than the rollback.

## Tests

`TestReplacedBlockSurvivesRestartsUntilItsReportIsAnswered`, `TestBlockIsPreservedOnlyAfterARestartAFeedFailureOrATimeGap` and
`TestFeedFailuresDoNotEvictTheBlockBeforeAnOutage` failed without the write. `TestUnansweredReportDelaysNoLaterBlock` failed without the alternation.

With real processes, a proxy dropped the reports for 5 s, and the node was then killed and started. Before the fix no validator halted and the old
value was served. After it all four halted. Without the rollback none halted, and the file became empty. Each case ran once.

## Cost

An interruption adds two atomic writes of a small file, one of which delays the next block's receipts, and one more report to all validators.
