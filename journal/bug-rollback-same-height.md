# Validators ignored a lost round that the second chain had at the same height

Found by an independent test (a model) of [the fix for pruned heights](bug-rollback-pruned-height.md). It timed a write so that the second chain
finalized another round 4 at the height of the lost one. The intact host exited, no validator halted, and `get` returned the old value.

**Cause.** `compareCommitment` compared only the heights.

**Fix.** It also compares the header's hash with that of the runtime's tip or of the copied proof. One chain has one header for each round.

**Test.** The three cases "with another header" of `TestLostRoundHaltsAValidatorThatHasNoRecordOfItsHeight` failed before the fix.

**Cost.** Such a report reads and hashes one more proof.
