# A host claimed a module before it had its engine 3 code

An independent test (a model) found it by reading. It was confirmed by a unit test, not on a running network.

**Cause.** A statement names modules by hash alone. After `--upgrade-versions`, a host kept the hash in its statement
because of the engine 2 code. The new descriptor was sealed at once, and the runtime could pause until the seats had compiled it.

**Fix.** A host lists a hash only if it has compiled the module for every descriptor that names it.

**Test.** `TestHashIsNotListedUntilEveryPinnedEngineVersionIsCompiled` fails without the fix.

## The earlier statement

It still counted until the host replaced it, a few blocks after the vote, or a minute after a restart. A seal in that interval could
pause the runtime for the rest of one compilation.

**Fix.** Under protocol 3, a statement names engine 3 code by a hash of its own. Counting only statements from after the vote would not have covered a
restart, after which a host repeats its earlier hashes.

**Test.** `TestStatementFromBeforeAnEngineUpgradeDoesNotCountAsCompiled` was an expected failure before the fix.

**Cost.** One more hash in a statement during the upgrade.
