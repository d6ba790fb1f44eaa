# `submit --resume` refused a file that 50018ec had resumed in between

Found by an independent test (a model), as operator6-5. A growing file was submitted by the new binary, resumed by 50018ec, and then refused by
the new one as submitted independently of itself. Nothing was lost.

**Cause.** An index entry of 50018ec has no series, and so counted as another one.

**Fix.** Such an entry may belong to any earlier series of its run. The [comparison with the last submission](bug-submit-series-of-a-release.md)
still refuses lines that it lacks.

The first version took the series of the run's previous entry, and found the last submission by its base name. Both refused files that share one
`--state` (verify-submit-3, found by another model).

**Tests.** `TestFileThatTheEarlierReleaseHasResumedStaysInItsSeries` and `TestFileWithoutAnOwnerResumesBesideAnotherInItsDirectory` failed before.

**Cost.** None.
