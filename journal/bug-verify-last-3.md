# verify-last-3: `runtime deploy` of the old code reported success during an upgrade

Found by an independent test (a model) of the fix for [operator7-4](bug-operator7-4.md), which caused it. An operator who meant to return to the old
code was told that it takes effect, and the enacted code then replaced it.

**Cause.** An upload that only restores a file ended with the messages and the status of a deployment.

**Fix.** It uploads the module, and then exits with 1 and advises `runtime upgrade`. For a retired runtime it [still succeeds](bug-verify-final-2.md).

**Test.** `TestDeployAcceptsTheCodeInForceWhileOtherCodeIsEnacted` failed before. The tester's script passed in its one rerun.

**Cost.** A successful repair during an upgrade exits with 1.
