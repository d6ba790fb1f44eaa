# Validators ignored a lost round whose height an earlier release had pruned

Found by a model that reread [the argument that no fix was possible](bug-rollback-late-evidence.md). Under 50018ec, all nodes but one host
returned to a snapshot, and the validators pruned the lost height. After the upgrade the intact host exited at the fork, but no validator
halted, and `get` returned the old value.

**Cause.** The host knew which round conflicted, but reported only its block, for which the validators had no fingerprint.

**Fix.** `BlockEvidence` can carry a commitment of its block, and a host that stops at a fork attaches that of its newest round. Without a fingerprint,
a validator compares it with the runtime's tip and its retained round proofs, which every release keeps. One chain finalizes a round at one
height, and a tip never decreases, so no genuine report conflicts. A commitment that is not in the block is ignored, and not forwarded.

**Tests.** `TestLostRoundHaltsAValidatorThatHasNoRecordOfItsHeight` and `TestCommitmentThatTheBlockLacksIsNotForwarded` failed with the fix disabled.

**Reruns.** With real processes, one run each: before the fix no validator halted, after it all four did, and without the rollback none did.

**Cost.** A fork report grows by one commitment and its path.
