# verify-last-4: a host stayed unready after an upload had repaired its module

Found by an independent test (a model) of the fix for [verify-keys-4](bug-verify-keys-4.md), which caused it. The host waited for its next statement.

**Cause.** Only a repair from memory cleared the mark of a failed repair.

**Fix.** An upload clears it too.

**Test.** `TestUploadEndsAFailedRepair` failed before. The tester's script passed in its one rerun.

**Cost.** None is known.
