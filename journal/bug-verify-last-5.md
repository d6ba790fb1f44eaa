# verify-last-5: an addition that has yielded once precedes a lost validator's replacement (open)

Found by an independent test (a model), as the rest of [verify-ledger3-3](bug-verify-ledger3-3.md). One of four validators was lost. An added one signed its nonce,
stopped, and yielded one activation. It then got power before the running replacement, and the chain halted until it started again.

**Cause.** An addition yields only once, so that no member can postpone it for ever by rotations, and its nonce never expires.

**No fix was tried.** Letting every overdue rotation precede it would remove that bound. Requiring a new nonce after it has yielded may work.

**Test.** `TestOpenBugAdditionThatHasYieldedPrecedesAnOverdueRotation` is expected to fail.
