# operator2-2: a backup of a trailing node replaced a newer one

Found by an independent test (a model). A node at round 2 of 7 gave a backup with status 0, which replaced that of round 7.

**Cause.** The command took whatever round the node had.

**Fix.** It reads the finalized round first, and waits up to 30 s for the node to reach it. `--offline` can still rescue a
trailing node's state, so no backup replaces an intact one of a later round either.

**Test.** `TestOlderStateReplacesNeitherABackupNorAKilledNodesState`; with the binary of 50018ec it fails at an earlier step, so
only the reproduction was seen to fail for this bug. It passed in one run, with a refusal.

**Cost.** One more ledger read.
