# A sequence stopped signing after a key conflict

Found by reading, by an independent tester (a model); the test below then showed it.

**Cause.** `ExecuteSequence` returned at the first error, although a key conflict is an outcome. Later calls that expired were not signed again.

**Fix.** It goes on after a conflict, and returns the first error at the end.

**Test.** `TestSequenceSignsAnExpiredCallAgainAfterAKeyConflict` failed before.

**Cost.** The caller sees the conflict only when the sequence has ended.
