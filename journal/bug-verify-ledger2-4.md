# verify-ledger2-4: a pending rotation outlived the operator key that signed it (fixed)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). No release had it.

**Symptom.** A leaked operator key published a new directory for the member's validator. The member rotated the operator key, and `status` showed nothing.
Two epochs later that directory started, and took the validator's power.

**Cause.** Under protocol 3 a rotation stays pending until its nonce, without a bound, and a new operator key kept it. Under protocol 2 it applies
with the next epoch, so the member notices.

**Fix,** under protocol 3. A new operator key resets each pending registration of its member to the one in force, with or without a nonce. No key with power changes,
and a voted addition, removal, suspension or reinstatement stays. The ledger cannot tell the member's own rotation from a thief's, so the command names each canceled one,
and the new operator key can sign the same request again. The wait for a nonce is not reset, or a member could extend an epoch repeatedly.

**The same mistake elsewhere.** A leaked key could open 16 proposals that never expire, after which the member could open none. Those without a valid approval
no longer count, and are deleted at the limit of 64. Approvals, pooled transactions and the registrations in open proposals were already checked against the current key,
and a member's removal already overwrote its pending rotations.

**Tests.** `internal/ledger/cancellation_test.go`. On real processes the second directory took the power before the fix, and not after it. With one of four validators down,
an honest rotation and a move were each canceled and published again without a failed transaction.

**Cost.** A member that rotates its operator key during its own validator's rotation must publish that again. If the old directory is lost, the validator stays failed until then.

**Not canceled:**

- A registration that is in the registry. That includes new keys of a validator without power, from the next epoch on.
- An added validator's new consensus key, if it has signed its nonce and the members have since enacted a removal that needs it. Canceling it would be K12. It applies with the next epoch
  (`TestOpenBugKeyThatARemovalNeedsOutlivesItsOperatorKey`).
- A rotation whose operator key was replaced under protocol 2, in the epoch of the upgrade.
- The old key's use of `max_changes_per_epoch`, which ends with the epoch.
