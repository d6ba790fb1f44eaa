# K12: a key without its nonce shrinks the validator set (fixed under protocol 3)

Known from an earlier review by a model. A validator whose new consensus key had signed no nonce at the activation lost its power. That
happened if it was down, had a new directory, or rotated in an epoch's last blocks. The quorum and the beacon's threshold shrank with the set:
a member with two of seven validators held two of six, and could predict the output. A vote that replaced a validator by one that was not running did the same.

The bug also failed `TestNetworkHaltsAndRestartsAfterEveryValidatorKeyHasChanged` once on a loaded machine: the set had shrunk to three, so the ledger
refused the next rotation.

| Option | Result |
| --- | --- |
| Postpone the rotation by an epoch | A stolen key keeps its power for that epoch. A late vote that replaces a validator still shrinks the set |
| Keep the old key's power until the new one has signed | A replaced directory needs its new node key in force to send the nonce, so it would never get power |
| Only delay the activation by 10 s | The first fix. It helped only running validators |
| Keep only the beacon's threshold | The quorum still shrinks, so many such rotations allow a fork |
| Give power to as many added validators as the set needs | Two that never started could raise the quorum until a single lost disk stops the chain for good |
| Give the new key power without a nonce | Chosen. It was rejected at first, because keys that cannot vote would accumulate. Rule 2 prevents that |

**Fix,** under protocol 3:

1. The new key of a validator that has power takes over that power, with or without a nonce. The signing state belongs to the directory, so a
   stopped validator votes as soon as it has switched keys. A new directory is like a wiped one.
2. Until its nonce, such a key counts as changed in `checkNextValidators`, also in later epochs. The other validators thus stay a quorum, and can include
   the nonce after a crash of all. A second rotation, a withdrawn one and a withdrawn suspension keep that mark. A suspension or removal ends the power.
3. An added or reinstated validator gets power without a nonce only if the set is invalid otherwise. `checkUnprovedAdditions` refuses a change that could
   need two. The one takes the set from 3k to 3k+1, which raises the threshold and leaves the quorum at 2k+1.
4. The activation still waits for the nonce of a key that is about to get power, now for 10 s in all. Safety does not need the wait. Without it,
   a rotation right after another validator's key switch would be refused whenever the first nonce was late.

**Tests.** The five tests in `internal/ledger/validator_set_test.go` failed before the fix, as did
`TestValidatorThatIsDownAtItsKeyRotationKeepsItsPower` on real processes. `nonce_delay_test.go` covers the wait. Two further runs on real processes passed: a new
directory among five validators, and a replacement by vote among four, each started only after the activation and a kill of all nodes.

**Cost.**

- A rotation no longer takes a failed validator out of the quorum; a suspension does. With five validators, one of which is down after its rotation, a second
  failure stops blocks until either returns.
- A new directory counts as a lost disk until its nonce is in a block, and no longer only until the activation. If a third of the validators are in that
  state together, the chain stops, as it does for wiped ones. Every rule that keeps the quorum has this limit. On real processes, five validators with one
  unstarted new directory made no block after a second was wiped. They resumed once the new directory had the replaced one's `data/`.
- A replaced key keeps its power up to 10 s longer, and a member can extend an epoch by that time.

Protocol 2 keeps the old rule, which `TestReplacedKeyLosesPowerEvenIfItsSuccessorHasNoNonce` now pins. Additions that it accepted can need more than one
validator under rule 3.
