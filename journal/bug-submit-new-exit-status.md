# Status 3 of `submit --new` led a script to the previous run

Found by an independent test (a model), as clients6-2, a regression of the fix of connectors-7. In an outage, `--new` exited with 3 before it had
started its run. The manual of 50018ec says to finish without the flag, which printed the previous run's outcomes and exited with 0.

**Cause.** Any state directory or shared line counted as an earlier run, although `--new` continues none of them.

**Fix.** With `--new`, only a run that it has started for this version of the file counts. Otherwise the status is 1, as in 50018ec.

**Test.** `TestFailedStartNewHasAnEarlierRunOnlyOnceItHasStartedOne` failed before. The tester's script passed in its one rerun.

**Cost.** A repeated `--new` that cannot read its file or home exits with 1, although its run may be partly executed. Repeating it is safe.
