# clients8-2: a file in the working directory let a line take an unrelated outcome

Found by an independent test (a model). 50018ec had submitted two versions of `daily.jsonl` by that relative path. From a directory with another file
of that name, `--resume` printed the first version's outcome for a corrected line of the second.

**Cause.** The [fix of verify-second-2](bug-submit-mixed-releases.md) resolved the recorded path against the present working directory, and so took the entry for another file's.

**Fix.** Such an entry also counts if the file's path ends in the recorded one, or if it names the file's default state directory.

**Test.** `TestEntryWithoutAnOwnerIsFoundFromAnyWorkingDirectory` failed before. The tester's script passed in its one rerun.

**Cost.** The open false refusal of two files with one relative path no longer depends on the working directory.
