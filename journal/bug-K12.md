# K12: a key without its nonce shrinks the validator set (fixed for running validators)

Known from an earlier review by a model. A validator whose rotated consensus key has not signed a nonce at the activation loses its
power for an epoch. In the smaller set, one member can hold a third.

If that validator is down, liveness is no worse: with d such validators of n, a member with f halts the smaller set when 3f ≥ n − d, and
it would halt the whole set already when 3(f + d) ≥ n. The fault is that a running validator also loses its power, if its rotation
is published in the last blocks of an epoch.

| Option | Result |
| --- | --- |
| Postpone the rotation by an epoch | A stolen key keeps its power for that epoch. A late vote that replaces a validator still shrinks the set |
| Keep the old key's power until the new one has signed | A replaced directory needs its new node key in force to send the nonce, so it would never get power |
| Give the new key power without a nonce | Keys that cannot vote would accumulate until the chain stops |
| Delay the activation | Chosen |

**Fix.** Under protocol 3, an activation that would give a member a third waits for each missing nonce, for at most 10 s. The wait is counted
by validator and epoch, so a further rotation does not prolong it. The committees are elected by then, so the delay biases nothing.

**Tests.** `TestLateRotationGivesNoMemberAThird`, `TestLateReplacementOfAValidatorGivesNoMemberAThird` and
`TestRepeatedRotationsDelayAnActivationOnlyOnce` failed before the fix.

**Cost.** A replaced key keeps its power up to 10 s longer. A member can extend an epoch by 10 s for each of its validators.

**Still open.** A validator that is down, or whose new directory lacks the old node key, sends no nonce in time. The set then shrinks as before, and
so do its quorum and the beacon's threshold: a member with two of the remaining six can predict the output.
`TestOpenBugRotationOfAStoppedValidatorGivesAMemberAThird` shows the set.

This bug also failed `TestNetworkHaltsAndRestartsAfterEveryValidatorKeyHasChanged` once on a loaded machine: the set had shrunk to three, so the ledger
refused the next rotation. With the fix, the unchanged test passed 10 of 10 runs under load.
