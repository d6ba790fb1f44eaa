# operator-2: overlapping backups destroyed the last good one

Found by an independent test (a model). A second `runtime backup` to the same file made the first exit with 0 and leave a corrupt
file. An existing `FILE.tmp` also passed its permissions on.

**Cause.** `configfile.WriteStream` opened the fixed name `FILE.tmp` with `O_TRUNC` and no lock. Every caller shared the
fault, among them `export-backup`, `genesis refresh` and the key files.

**Fix.** The temporary file is created with `O_EXCL` and locked until its rename. A second stream is refused, and a second
small write waits. An abandoned file is deleted under its lock, never reused. `WriteStream` also refuses a link or a device,
which `runtime backup` used to replace. Random names were rejected: each killed 50 GB backup would leave another file.
`export` had such names, and now uses the same function.

**Tests.** The four tests of `configfile/write_test.go` failed on the old function. The reproduction passed in one run.

**Cost.** One `flock` and two `stat` calls for each file; not measured. The output's file system must support `flock`.
