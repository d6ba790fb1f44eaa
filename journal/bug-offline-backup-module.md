# An offline backup lacked the module, and replaced a complete one

Found by an independent test (a model) of the fix for [K30](bug-K30.md). `runtime backup --offline` exited with 0 and no module, on a restored
node that had not started and on a node with one damaged byte in its module.

**Cause.** The command listed the intact modules in `data/`. It skipped a damaged one, and `restore` wrote only to `modules/`.

**Fix.** `restore` also stores the modules where the node does, a damaged module is an error, and an offline backup replaces no backup that
has a module which it lacks. Including everything in `modules/` was rejected, because that directory holds the code of all runtimes.
The new test also showed that `restore` did not store the validator-set changes, without which the offline backup failed.

**Test.** `TestOfflineBackupLosesNoModule` failed before the fix, for the missing changes; its later assertions were not seen to fail separately.

**Cost.** A restore writes each module twice. A node that never fetched the module still gives a backup without it, under a new file name,
because only the ledger names the module in force.

## A pruned module blocked every later backup

An independent test (a model) found by reading that this fix could not tell a lost module from a pruned one. A node keeps eight modules that no longer run.
Once it had pruned one that the existing backup held, every offline backup to that file was refused.

**Fix.** Pruning leaves an empty file in the modules' `pruned/` directory, and storing the module again deletes it. Such a module no longer protects a backup.
Copying the missing modules from the old backup was rejected, because the header would grow with each upgrade until it exceeded its size limit.

**Test.** `TestOfflineBackupReplacesOneWithAPrunedModule` failed before the fix. `TestRetiredModulesAreBounded` now also counts that directory.

**Cost.** One empty file for each pruned module. A node that never stored the module, or pruned it under an earlier release, still needs another file name.
