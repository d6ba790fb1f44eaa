# connectors3-3: a rotated directory was taken for a deleted one

Found by an independent test (a model). After `latest` was moved or its link switched, a file that repeated 10 lines executed them again without a flag.

**Cause.** A missing state directory discarded every overlap that was recorded under its path, and paths were stored with their links.

**Fix.** Links are resolved. A missing directory starts a run without a flag only for the same version of the file, and only if the parent directory has the recorded inode, which also covers an unmounted volume.

**Test.** `TestMovedStateDirectoryIsNotTakenForADeletedOne` and the extended `TestSeededSubmissionsMatchAModel` failed before the fix.

**Cost.** After a deletion, a rewritten file or one that 50018ec submitted needs `--new`.

## Second fix: only the state directory is moved

That still looked like a deletion, which 50018ec documents as the start of a new run. Requiring `--new` after every deletion would break the programs that rely on it.

**Fix.** A deletion now needs evidence. A marker file in the directory has a second hard link outside it. After a rename it still has two links. A move
to another file system reads it, which changes its access time. Without that evidence the unchanged file is refused, also if its lines have keys that the runtime may forget.

**Tests.** `TestUnchangedFileIsRefusedAfterItsStateDirectoryIsMoved`, `TestMoveToAnotherFileSystemIsNotTakenForADeletion` and
`TestDeletionStartsARunIfTheHomeCannotLinkTheMarker` failed without the check.

**Cost.** A deletion after a backup of the directory, or on a file system without hard links, needs `--new`. A home on another file system leaves a hidden file beside the directory.

## Third fix: no guess (verify-losses-2)

An independent test (a model) executed a file twice all the same: a second `cp -au`, or `tar --atime-preserve`, leaves no access time.

**Fix.** The marker and the parent's inode are gone, and so is the test of the marker's link. A missing directory stops the file until `--state` or `--new`.

**Test.** The released `TestReplacedFileLosesNoLine` expected a run after a deletion. It now requires a refusal first, and the same run with `--new`.
The tester's script failed before the fix, and passed in its one rerun.

**Cost.** This breaks a script that deletes the directory to run a file again. The changelog has the step.
