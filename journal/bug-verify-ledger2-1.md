# verify-ledger2-1: two overdue rotations postponed each other for ever (fixed)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). No release had it.

**Symptom.** Two of four members published new directories in different epochs, and started both within a later one. Neither got power.

**Cause.** If too few validators would stay unchanged, an activation postponed all overdue rotations, so the next one had the same input.

**Fix.** `limitOverdueRotations` admits them one by one while a quorum stays unchanged. The oldest goes first, so repeated overdue rotations of one member cannot starve another's.

**Test.** `TestOverdueRotationsTakeEffectInConsecutiveEpochs`. The tester's case passed only once [verify-ledger2-5](bug-verify-ledger2-5.md) was fixed too.

**Cost.** Overdue rotations can take one epoch each.
