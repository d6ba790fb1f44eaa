# verify-keys-1: an import dropped the first attempt of a record without a runtime

Found by an independent test (a model) of [an earlier fix](bug-record-without-runtime.md), which caused it. After a key conflict under 50018ec, a copy of the file
was signed with the present as its first attempt. The second execution that this allows after the key window was not run.

**Cause.** The import took a first attempt only together with a newer transaction, and that fix's stand-in record has none.

**Fix.** The earlier first attempt now counts in every import.

**Test.** `TestImportKeepsTheFirstAttemptOfARecordWithoutARuntime` failed before. The tester's script passed in its one rerun.

**Cost.** One more record for such a line.
