# `submit` took a missing state directory for one without records

Found by an independent test (a model), as clients6-1 and clients6-5. The first was a regression since 50018ec.

- February's file repeated January's standing orders with `--new`, and was interrupted. After its directory was moved, `--resume` of the
  extended file printed January's outcomes and exited with 0. 98 lines never executed.
- Lines keyed under engine 2 executed again after the key window, if their directory was moved and the file was extended, had been
  submitted by 50018ec, or got a mistyped `--state`.

**Cause.** The previous fix checked for a missing directory in one caller, that for unchanged files. The other callers skipped such a directory.

**Fix.** `locateRun`, through which every choice of a run goes, now refuses the file. A second check covers keyed lines that no existing
directory has finished or accepted later. It precedes the creation of a directory, so a refusal changes nothing. Keys that the runtime still
holds need no directory, so jobs that submit overlapping keyed exports and delete their state keep working.

The same mistake, in two more places: index entries kept a moved directory's old path, and a second load took a locked directory for a missing one.

**Tests.** `TestResumeTakesNoOtherRunWhileAStateDirectoryIsMissing`, `TestUnchangedFileTakesNoOlderRunWhileItsNewestIsMissing` and
`TestKeyedLineIsRefusedWhileItsOnlyRecordIsMissing` failed before. The two tests of moved directories were written with the fix.

**Cost.** `--resume` of a renamed file needs `--state` if a deleted directory had the same lines. A file with keyed lines of engine 1 or 2 is read
once more for each directory that has them.
