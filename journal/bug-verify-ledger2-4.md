# verify-ledger2-4: a pending rotation outlives the operator key that signed it (open)

Found by an independent test (a model) of the fix for [K12](bug-K12.md).

**Symptom.** A leaked operator key published a new directory for the member's validator. The member rotated the operator key, and `status` showed nothing.
Two epochs later that directory started, and took the validator's power.

**Cause.** Under protocol 3 a rotation stays pending until its nonce, without a bound, and `installOperator` keeps it. Under protocol 2 it applies
with the next epoch, so the member notices.

**Not fixed,** for lack of time. A new operator key could delete its member's pending rotations without a nonce. That would also delete the member's own,
such as a lost directory's replacement, without a message. The incident table now says to publish each validator's request, which replaces the pending one.

**Test.** `TestOpenBugPendingRotationOutlivesItsOperatorKey`, expected to fail. Its control shows that the new request works.
