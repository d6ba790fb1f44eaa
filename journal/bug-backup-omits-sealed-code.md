# An online backup omitted sealed code that the registry had replaced

An independent test (a model) found it. Module B was sealed, a vote replaced it before the election, and a backup taken then exited with 0 and
one module. After a total loss and a restore, the runtime stopped at the election and waited for B.

**Cause.** That of [the upgrade check](bug-sealed-descriptor.md): between the seal and the election, only the seal names the next epoch's code.
The backup and `runtime show` did not read it. Neither did a host, which unpinned B, and after a restart fetched and compiled it only at the election.

**Fix.** They share `ledger.ReadSealedDescriptors` with the upgrade check. `runtime show` prints the next code to take effect.
A host reads the seal in the background, since a slow validator would otherwise delay its feed. Remembering the registry at the seal would not survive a restart.

**Tests.** `TestBackupIncludesSealedCodeThatTheRegistryHasReplaced`, `TestHostPinsSealedCodeThatTheRegistryHasReplaced` and
`TestRuntimeShowPrintsSealedCodeThatTheRegistryHasReplaced` failed before the fix.

**Cost.** Two more reads of the ledger for a backup, three for `runtime show`, and one per epoch for each runtime of a host.
