# connectors3-2: a repeated `--new` executed a file twice

Found by an independent test (a model). A script with two `--new` commands and one state directory executed every line again when it was repeated.

**Cause.** The second `--new` deleted the first one's run, which was the only record that it had been started.

**Fix.** The directory lists the last 10,000 file versions for which `--new` has started a run. The list is there and not in the index, so that deleting the directory clears it.

**Test.** `TestRepeatedScriptStartsNoRunUntilItsDirectoryIsDeleted` and the extended `TestSeededSubmissionsMatchAModel` failed before the fix.

**Cost.** About 200 bytes of metadata for each `--new`.
