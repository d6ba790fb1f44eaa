# An intact host overwrote its lost block, and halted no validator

Found by an independent test (a model). A host was paused while all other nodes returned to a snapshot. It resumed, stopped at the fork,
and halted no validator, so `get` returned the value before a confirmed write.

- **Cause.** The feed stored a higher block of the second chain before the report of the lost one was answered. The fork then cancelled
  that report, and the final report sent the stored block.
- **Fix.** A request for a report keeps the block that was stored at its time. At a fork the node reports the block of its applied round,
  whatever its height, and every block whose report was pending or interrupted.
- **Tests.** `TestForkReportIncludesTheBlocksThatAHigherOneHasReplaced`, `TestReportIncludesTheBlockThatWasStoredAtTheFeedFailure`.
  In one run of the tester's script, all four validators halted.
- **Cost.** A failed feed can cause two reports instead of one.

## Still open

The pending block is kept only in memory. A host that stops before the answer, and afterwards finds no conflicting round, halts nobody:
`TestOpenBugRestartLosesABlockWhoseReportIsPending`. Delaying the overwrite would delay clients' answers after each failed feed.
A separate file for the pending block was not tried, for lack of time.
