# K12: a key without its nonce shrinks the validator set (open)

Known from an earlier review by a model. A validator whose rotated consensus key has not signed a nonce at the activation loses its
power for an epoch. In the smaller set, one member can hold a third.

If that validator is down, nothing is lost: with d such validators of n, a member with f halts the smaller set when 3f ≥ n − d, and
it would halt the whole set already when 3(f + d) ≥ n. The fault is that a running validator also loses its power, if its rotation
is published in the last blocks of an epoch.

Not tried yet: keeping the old consensus key's power until the new one has signed. The ledger takes all of a validator's keys from one
registration, and a replaced directory needs its new node key in force to send the nonce, so the keys must first be separated.

`TestOpenBugLateRotationGivesAMemberAThird` shows it.
