# verify-ledger3-1: a replacement undid an enacted suspension

Found by an independent test (a model) of the fix for [verify-ledger2-3](bug-verify-ledger2-3.md), which caused it. The members suspended a validator, and voted
to replace it in the same epoch. Its successor did not start, and it still voted three epochs later.

**Cause.** The removal overwrote the pending suspension, and then waited for the successor.

**Fix.** A validator whose suspension is enacted gets no successor, so such a vote is refused until the suspension is in force.

**Test.** `TestReplacementDoesNotUndoAnEnactedSuspension` failed before. The tester's script passed in its one rerun.

**Cost.** That replacement waits for the next epoch.
