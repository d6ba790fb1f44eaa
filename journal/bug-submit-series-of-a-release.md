# A corrected file took the previous day's outcomes in a home of 50018ec

Found by an independent test (a model), as clients6-4. 50018ec had submitted two unrelated versions of `daily.jsonl`. A correction of the second
then equalled a line of the first, and `--resume` printed that outcome instead of executing it.

**Cause.** The index entries of 50018ec do not say which files resume each other, so all of a run counted as related.

**Fix.** `--resume` refuses a line of such an entry that the file's last submission lacks.

**Test.** `TestCorrectedFileWithoutAnOwnerTakesNoOutcomeOfTheFileThatItReplaced` failed before. The tester's script passed in its one rerun.

**Cost.** Restoring lines that an earlier version of the file had under 50018ec needs another file name. A correction that is also renamed has no last
submission, so its lines count as that run's, as they did in 50018ec.
