# operator-4: `restore` accepted an old backup after a crash

Found by an independent test (a model). After SIGKILL at round 13, a backup of round 3 was restored with status 0.

**Cause.** The check read only the state database, which trails the round log by up to a minute.

**Fix.** It also counts the write logs that a start would replay.

**Test.** `TestOlderStateReplacesNeitherABackupNorAKilledNodesState` fails at this step with the binary of 50018ec. The
reproduction passed in one run.

**Cost.** `restore` reads those write logs once.
