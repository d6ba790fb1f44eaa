# history7-1: a compute node never recovered once all validators had rotated their node keys

Found by an independent test (a model), in a history check. A host that was stopped or paused during the rotations, or wiped at any later time, stayed unready.

**Cause.** The discovery of [known-7](bug-known-7.md) excluded nodes, on the assumption that they follow the registry. A failed feed did not start it either.

**Fix.** Nodes use the discovery too. A node whose feeds have delivered nothing for 4 s sends a query, which starts it.

**Test.** `TestNodeFollowsValidatorsThatHaveAllRotatedTheirNodeKeys` failed before. The tester's script passed in its one rerun.

**Cost.** One small query every 4 s from a node without a feed.
