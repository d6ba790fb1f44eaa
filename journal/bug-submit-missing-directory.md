# `submit` took a missing state directory for one without records

Found by an independent test (a model), as clients6-1 and clients6-5. The first was a regression since 50018ec.

- February's file repeated January's standing orders with `--new`, and was interrupted. After its directory was moved, `--resume` of the
  extended file printed January's outcomes and exited with 0. 98 lines never executed.
- Lines keyed under engine 2 executed again after the key window, if their directory was moved and the file was extended, had been
  submitted by 50018ec, or got a mistyped `--state`.

**Cause.** The previous fix checked for a missing directory in one caller, that for unchanged files. The other callers skipped such a directory.

**Fix.** `locateRun`, through which every choice of a run goes, now refuses the file. A second check covers keyed lines that no existing
directory has finished or accepted later. It precedes the creation of a directory, so a refusal changes nothing.

A second test (a model) broke the first version of both checks, as verify-submit-1 and -2:

- It exempted keys within the key window of engine 2, for jobs that submit overlapping exports and delete their state. The index does not know
  when a key was first sent, and an interrupted run outlasts the window. The exemption is gone.
- A later job's directory at the same path passed for the moved one. A directory now records the runs that `--new` has deleted.

A third showed that skipping a deleted run sent a finished file into an abandoned older one, where 17 of 20 lines executed again (verify-second-1).
Only runs older than the selected one are skipped now.

The same mistake, in two more places: index entries kept a moved directory's old path, and a second load took a locked directory for a missing one.

**Tests.** `TestResumeTakesNoOtherRunWhileAStateDirectoryIsMissing`, `TestUnchangedFileTakesNoOlderRunWhileItsNewestIsMissing` and
`TestKeyedLineIsRefusedWhileItsOnlyRecordIsMissing` failed before, as did `TestOnlyAPermanentKeyNeedsNoStateDirectory` and
`TestResumeSkipsOnlyAnOlderRunThatItsDirectoryHasDeleted` before the later versions. The scripts of clients6-1 and -5 passed in one rerun each.
The two tests of moved directories were written with the fix.

**Cost.** `--resume` of a renamed file needs `--state` if a deleted directory, or a run that 50018ec deleted, had the same lines. Those jobs need `--new`
until engine 3. A file with keyed lines of engine 1 or 2 is read
once more for each directory that has them.
