# `submit --resume` refused a file that 50018ec had resumed in between

Found by an independent test (a model), as operator6-5. A growing file was submitted by the new binary, resumed by 50018ec, and then refused by
the new one as submitted independently of itself. Nothing was lost.

**Cause.** An index entry of 50018ec has no series, and so counted as another one.

**Fix.** Such an entry may belong to any earlier series of its run. The [comparison with the last submission](bug-submit-series-of-a-release.md)
still refuses lines that it lacks.

The first version took the series of the run's previous entry, and found the last submission by its base name. Both refused files that share one
`--state` (verify-submit-3, found by another model). The second compared whole paths, and so missed one through a link (verify-second-2). It also
put a file of 50018ec into the series of the file that it had replaced (verify-second-3). Both let a line take an unrelated outcome. A base name
now counts unless its path leads to another file, and only that entry gives the series.

**Tests.** `TestFileThatTheEarlierReleaseHasResumedStaysInItsSeries` and `TestFileWithoutAnOwnerResumesBesideAnotherInItsDirectory` failed before, as did
`TestEntryWithoutAnOwnerIsFoundThroughALink` and `TestResumedFileWithoutAnOwnerJoinsNoEarlierSeries`.

**Cost.** If 50018ec submitted two files under one relative path and one `--state`, its entries look like those of a replaced file. The older one
then resumes only under another name (`TestOpenBugFilesWithOneRelativePathAndNoOwnerAreConfused`).
