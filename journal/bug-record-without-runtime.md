# A line of another runtime could erase a key's first attempt

A lead from an independent test (a model), from reading. The test below then showed it. No release had it.

**Cause.** A record whose expired transaction 50018ec has dropped names no runtime, so the next line with its key took it for that line's runtime
([keys per runtime](bug-submit-key-in-two-runtimes.md)). The original call then got a new record, and stated the present as its first attempt.
After the key window of engine 2, only that time prevents a second execution.

**Fix.** Such a record stays with its call. Any other call gets its runtime's own record, which starts from the same first attempt, since it may be
an edit of the original line.

**Test.** `TestRecordWithoutARuntimeKeepsItsFirstAttempt` failed before. The second execution was not shown on real processes.

**Cost.** None is known. As before, a new line with such a key can end as `unknown` after the window.
