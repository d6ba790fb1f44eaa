# connectors3-3: a rotated directory was taken for a deleted one

Found by an independent test (a model). After `latest` was moved or its link switched, a file that repeated 10 lines executed them again without a flag.

**Cause.** A missing state directory discarded every overlap that was recorded under its path, and paths were stored with their links.

**Fix.** Links are resolved. A missing directory starts a run without a flag only for the same version of the file, and only if the parent directory has the recorded inode, which also covers an unmounted volume. Moving only the state directory of an unchanged file still looks like the documented deletion: `TestOpenBugFileExecutesAgainAfterItsStateDirectoryIsMoved` shows that as an expected failure.

**Test.** `TestMovedStateDirectoryIsNotTakenForADeletedOne` and the extended `TestSeededSubmissionsMatchAModel` failed before the fix.

**Cost.** After a deletion, a rewritten file or one that 50018ec submitted needs `--new`.
