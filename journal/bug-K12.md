# K12: a key without its nonce shrinks the validator set (fixed under protocol 3)

Known from an earlier review by a model. A validator whose new consensus key had signed no nonce at the activation lost its power. That
happened if it was down, had a new directory, or rotated in an epoch's last blocks. The quorum and the beacon's threshold shrank with the set:
a member with two of seven validators held two of six, and could predict the output. A vote that replaced a validator by one that was not running did the same.

The bug also failed `TestNetworkHaltsAndRestartsAfterEveryValidatorKeyHasChanged` once on a loaded machine: the set had shrunk to three, so the ledger
refused the next rotation.

| Option | Result |
| --- | --- |
| Only delay the activation by 10 s | The first fix. It helped only running validators |
| Give the new key power without a nonce | The second fix, 1424562, reverted. [It could stop the chain](bug-verify-ledger-1.md) |
| Keep only the beacon's threshold | Not built. The quorum still shrinks |
| Keep a removal pending until its replacement's nonce | Built only [where no other vote works](bug-verify-ledger2-3.md), since the removed validator keeps its power beyond the next epoch |
| Keep a rotation pending until its nonce | Chosen. It was rejected at first, because a new directory could not send the nonce. Rule 2 solves that |

**Fix,** under protocol 3:

1. A registration with a new consensus key stays pending as a whole until that key has signed a nonce. The old keys keep their power.
2. Meanwhile the pending node key signs that key's nonces, and a thief of the old one [cannot take every sequence](bug-verify-ledger2-2.md). Validators accept
   connections from a pending node key (under every protocol), so a new directory catches up before it gets power.
3. A suspension or removal always applies with the next epoch. A change is refused if the set is valid only with added validators of which one lacks its nonce.
4. Added validators with a nonce wait for those without one if they would otherwise give a member a third.
5. One activation waits up to 10 s for a rotation's nonce, so that a running validator still switches with the next epoch.
6. From then on the rotation no longer counts as a change, and waits a further epoch if too few validators would stay unchanged. Otherwise one
   of four members could leave with a pending rotation, and no validator could ever be added or removed.

**Tests.** `internal/ledger/validator_set_test.go`, `nonce_delay_test.go`, and on real processes `e2e/validator_rotation_test.go`.
Protocol 2 keeps the old rule, which `TestReplacedKeyLosesPowerEvenIfItsSuccessorHasNoNonce` now pins.

**Cost.**

- A rotation alone no longer ends a leaked key's power while its validator is down. The operator must start the validator or a new directory, or the members
  suspend it, which needs at least five validators. Until then the thief is one faulty validator.
- A rotation no longer takes a failed validator out of the quorum.
- Where the set needs the replacement, it must be added and started before the vote for the removal. The exception is
  [a member's own successor](bug-verify-ledger2-3.md). A member that rotates in every epoch can obstruct the addition; the others then replace its key with `--update-member`.
- A member can extend an epoch by 10 s for each of its validators.

A replacement that protocol 2 accepted just before the upgrade still shrinks the set until its nonce.
