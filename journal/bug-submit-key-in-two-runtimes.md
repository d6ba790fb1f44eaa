# `submit` reported `key_conflict` for a key of another runtime

Found by an independent test (a model), as clients6-3. Two files used the same order numbers as keys in two runtimes, and shared one line.
40 deposits got a final `key_conflict` and were never sent. 50018ec did so only within one state directory.

**Cause.** A record's ID omits the runtime, and the import of records spread the collision to other directories.

**Fix.** A key's record stays with the first runtime that uses it, and `submit` gives each further runtime its own. Existing records keep their IDs.
Skipping such records in the import alone would have left the bug within one directory. The gateway's keys are documented as shared, and stay so.

**Test.** `TestKeyBelongsToOneRuntime` failed before, for one file and for two. The tester's script passed in its one rerun.

**Cost.** One field in each record. A line waits for the outcome of an earlier line with its key, also in another runtime.
