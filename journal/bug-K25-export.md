# K25: a killed `export` left its data in a temporary file

Known from an earlier review by a model. Each killed `export` left another file with a random name, and since [operator-2](bug-operator-2.md) at most one, `FILE.tmp`.

**Cause.** The output had a name while it was written.

**Fix.** `configfile.WriteStream` writes to a file of `O_TMPFILE`, which the kernel deletes with the process. `FILE.tmp` is only the lock, and stays empty.
The complete output is linked as `FILE.complete.tmp`, synced and renamed. A kill within those calls leaves that name until the next run.

**Test.** `TestInterruptedOutputHasNoName`, whose check was expected to fail before.

**Cost.** One more link and fsync for each output.

**Still open.** macOS and NFS lack `O_TMPFILE`, and keep the named file. A copy from an unlinked file would have a name while it is written, too.
`TestOpenBugInterruptedOutputHasAName` shows that path.
