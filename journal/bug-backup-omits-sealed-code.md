# An online backup omitted sealed code that the registry had replaced

An independent test (a model) found it. Module B was sealed, a vote replaced it before the election, and a backup taken then exited with 0 and
one module. After a total loss and a restore, the runtime stopped at the election and waited for B.

**Cause.** That of [the upgrade check](bug-sealed-descriptor.md): between the seal and the election, only the seal names the next epoch's code.
The backup and `runtime show` did not read it.

**Fix.** They share `ledger.ReadSealedDescriptors` with the upgrade check. `runtime show` prints the next code to take effect.

**Tests.** `TestBackupIncludesSealedCodeThatTheRegistryHasReplaced` and `TestRuntimeShowPrintsSealedCodeThatTheRegistryHasReplaced` failed before the fix.

**Cost.** Two more reads of the ledger for a backup, and three for `runtime show`.
