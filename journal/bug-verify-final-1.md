# verify-final-1: `--resume` refuses a corrected copy of a keyed file under the original name (open)

Found by an independent test (a model) of the fix for [verify-last-1](bug-verify-last-1.md), which caused it. A file of keyed lines was copied, gained a line
without a key, was resumed, and then replaced the original. `--resume` refused it. Nothing was sent or repeated. No release had it.

**Cause.** The copy starts its own series, and the original name still has the older one.

**Not fixed.** Joining the only series that has the keyed lines would again give an unrelated file's line another's outcome. The fix stays, since that bug
was a wrong answer. The file resumes under the copy's name.

**Test.** `TestOpenBugCorrectedCopyOfAKeyedFileCannotReplaceIt` is expected to fail.
