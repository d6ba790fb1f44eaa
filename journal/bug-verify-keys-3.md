# verify-keys-3: a renamed keyed file joined an unrelated series

Found by an independent test (a model), as the rest of [clients8-3](bug-clients8-3.md). A line that the file gained later took another file's outcome.

**Cause.** `--resume` chose a series only by lines without keys, and otherwise took the run's newest.

**Fix.** Shared keyed lines now select the series too. A file of 50018ec without shared keyless lines starts its own.
[verify-last-1](bug-verify-last-1.md) later replaced the first rule.

**Test.** `TestRenamedKeyedFileJoinsNoUnrelatedSeries` failed before. The tester's script passed in its one rerun.

**Cost.** None is known.
