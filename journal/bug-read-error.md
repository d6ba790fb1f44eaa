# A failed read of the storage was only a warning

Found by an independent reading of the code (a model). The node stayed ready and refused every request that needed the
file.

**Cause.** `logFailure` acted only on checksum errors, and the sync service reported no error at all.

**Fix.** `EIO` in a request, a job or the sync service stops the node, as a failed write does. Treating it as damage was
rejected: a transient failure of shared storage would make every host set its state aside.

**Test.** `TestFailedReadStopsTheNode` failed before the fix. It passes the error to `logFailure`.

**Rerun.** No failing disk was tried.

**Cost.** One bad sector stops all of the node's runtimes at each read of it, until the operator replaces the disk.
