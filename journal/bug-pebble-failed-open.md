# Pebble panicked after a failed open

An independent test (a model) once saw a compute node with 38 file descriptors die in `collectTableStats`.

**Cause.** `pebble.Open` flushes the replayed log, which starts a collection of statistics and may start a compaction. If a later step fails, such as the
write of `OPTIONS`, it closes its file cache under those goroutines.

**Fix.** From the first table that an open writes, an error of the file system goes to the failure handler, as a failed write to a log does, and `Open` never returns.

**Test.** `TestErrorAfterTheFlushOfAnOpenGoesToTheFailureHandler` injects `EMFILE` into those steps. Before the fix it panicked, in the compaction.

**Cost.** Such an error ends a node with status 1, without an orderly shutdown.
