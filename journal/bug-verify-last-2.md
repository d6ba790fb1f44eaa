# verify-last-2: the request for a damaged key's rotation could not be written again

Found by an independent test (a model), as the rest of [verify-ledger3-2](bug-verify-ledger3-2.md). A second `node update` failed with and without `--rotate`.

**Cause.** Only a kind that the same command rotated was allowed to be damaged.

**Fix.** So is one with a staged successor. The successor itself must be intact.

**Test.** `TestDamagedKeyWithAnIntactSuccessorIsAccepted` failed before. The tester's script passed in its one rerun.

**Cost.** None is known.
