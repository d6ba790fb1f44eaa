# verify-ledger3-2: `node update --rotate` could not replace a damaged key file

Found by an independent test (a model) of the fix for [operator7-2](bug-operator7-2.md), which caused it.

**Cause.** That fix reads the directory's keys before it stages new ones, and took any unreadable file for an error.

**Fix.** A damaged key that `--rotate` names counts as one that matches no registration.

**Test.** `TestOnlyAKeyThatIsBeingRotatedMayBeDamaged` failed with that rule switched off. The tester's script passed in its one rerun.

**Cost.** A compute node has only one key, so it then needs `--address` and `--runtimes`.
