# K25: a killed `export` leaves its data in a temporary file (open)

Known from an earlier review by a model. Each killed `export` left another file with a random name.

Since [operator-2](bug-operator-2.md) there is at most one, `FILE.tmp` with mode 0600, and the next run deletes it. It still exists
until then. `O_TMPFILE` would avoid that, but macOS and NFS lack it, and copying from an unlinked file would write everything twice.

`TestOpenBugInterruptedOutputHasAName` shows it.
