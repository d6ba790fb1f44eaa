# connectors3-1: a file joined the run of an unrelated one

Found by an independent test (a model). Two files shared one keyed line. The second was corrected and resumed, and got the first one's outcomes for five lines that never executed. So did a file that had replaced the first under its name.

**Cause.** `selectStateOfKeyedLines` moved a file into another file's run, and unrelated files of one directory were not told apart.

**Fix.** That function is gone. Every submission copies the records of its keyed lines into its own directory. The index gives each file that is accepted without a flag a series, and `--resume` refuses lines of another series. A run for each such file was considered and not built: another home would have to search every run's records.

**Test.** `TestSharedKeyedLineDoesNotJoinTwoRuns`, `TestKeyedLineThatALaterFileHasSentIsNotSentByTheEarlierOne`, `TestCorrectedFileDoesNotTakeTheOutcomesOfTheFileThatItReplaced` and the extended `TestSeededSubmissionsMatchAModel` failed before the fix.

**Cost.** Under engine versions 1 and 2, jobs that share a keyed line run one at a time. `--resume` refuses a concatenation of unrelated files of one directory. Series exist only in the home's index.
