# Rules for the validator set in protocol 4

## Problem

Protocol 3 changes validators through overdue rotations, overdue additions, successors and required additions: 560 lines, four
side tables and three open bugs. Each of the last three sets of fixes caused or left a bug. A design review proposed learners as in
raft: a key signs a nonce without power, and changes apply one at a time. It also proposed a block accumulator instead of the
five comparisons that detect a rollback. [Recovery](consensus-restart.md) replaces the whole set, so this had to be decided first.

Protocol 4 has the learners. The accumulator is not built.

## The model

`python3 journal/models/validator_set.py` enumerates 156,316 cases: 4 to 7 voters, fewer than a third of them lost, and up to
three approved additions, removals or key swaps in every order. An entering key runs, never starts, or has stopped after its nonce.
A *halt* is an activation that installs a set without a live quorum. *Blocked* means that the running replacement of a lost voter
never applies.

| Rule | Halts | Blocked | Smallest example |
| --- | --- | --- | --- |
| The review's: one nonce, one change at a time, in order | 35,462 | 2,517 | Two swaps whose keys stop after their nonces, in two epochs |
| The same, skipping changes that wait | 47,539 | 0 | The same |
| **A quorum of the resulting set confirms; changes that wait are skipped** | 0 | 0 | |
| That, one change at a time | 0 | 0 | |
| That, but only the entering key confirms | 6,645 | 0 | Two of seven are lost, and a live one is removed |
| That, but an old nonce suffices for the entering key | 0 | 0 | |
| That, in order | 0 | 5,325 | A removal that cannot apply precedes the replacement |

The zeros under "Halts" hold by construction, since that rule tests the property itself. What the model shows is that the
cheaper rules fail, and that skipping is enough for progress. The review's rule keeps the open bug in which an added validator stops
after its nonce. Raft is safe with one change at a time, but does not promise that the new majority is alive either.
The model has no failure during an activation, no leaked operator key, no member with several validators and no process that switches keys.

## Decision

1. Every key that is not in the set is a learner: it may connect and catch up, and has no power. Additions, reinstatements and
   rotations are all "this name, with these keys".
2. An activation goes through the approved changes in a fixed order. It applies one if the resulting set is valid, and if more than two
   thirds of that set, with every entering key, have signed a confirmation since this epoch's seal. It skips the others, which
   stay pending. No change is overdue, and none has a successor: a removal that would leave three voters waits like any other.
3. Several changes may apply together. One at a time gains nothing in the model, and rotating 100 keys would take 100 epochs.
4. The accumulator is accepted, and is independent of both. It was not modelled. Its frontier would be a write in every block, and
   `blockTrigger` starts the next block at once after any write, so it needs an exception there or an idle chain never idles.

The cost of rule 2 is a statement from each validator in an epoch with a pending change. Upgrades without a halt need one in each epoch anyway.
A removal or suspension can now wait for ever, where protocol 3 would halt the chain; a hostile validator is only one of a tolerated third.

## What a recovery needs of these rules

| Need | Where | Under the decision |
| --- | --- | --- |
| The sets of the two heights after a commit follow from the light client and the ledger state | `derivation.checkThresholds` | Unchanged. Learners are in neither, so their reports do not count |
| All pending changes can be ended, and a set installed at once | `installRecoveredValidators` | It calls `readNextNode` and `deletePendingNode`, and reads no side table. The new tables must be cleared there |
| A key can get power without a nonce or a confirmation | The same | The registration proves possession, and the members' signatures replace the activation |
| A validator without new keys can return | The same | It is suspended, so a reinstatement makes it a learner |
| Used keys stay recorded | `checkKeyUnused` | Unchanged |
| One function migrates the state to protocol 4 | `beginVersion` | The migration of the side tables belongs there |
| A block can be shown to be an ancestor of the base | `ancestry.includesBlock` | It uses 65,536 unproved fingerprints. The accumulator would prove every height; it must cover a locked base too |

## The learners as built

Rules 1 to 3 take about 230 lines. What they showed:

- A confirmation is a row for a consensus key, which the activation deletes. A validator's one status cannot serve: two validators that both rotate their node keys
  would each have only their new key's statement there, and block each other for ever.
- Requiring that the confirmed *and unchanged* validators are a quorum of both sets is one rule instead of two, and passed a random model on the real ledger. It failed
  `TestValidatorMovesToANewDirectoryWhileAnotherIsDown`: with one of four down, nobody else could change keys. Rule 2 with protocol 3's unchanged quorum passes.
- One change at a time is not enough. A replacement among four needs a removal with its addition, and two additions can be valid only together. The prototype tries all ready changes
  together, then each alone, then such pairs. A vote is refused unless repeating that, with every key confirmed, reaches its set. Another order or a missing confirmation might still end in a set from which the rest cannot apply; the random model found none.
- A fixed order lets one member postpone another's change by rotating in every epoch, so the order follows the beacon.
- 22 tests of the ledger describe protocol 3's rules and must name that version. Its code stays for the replay of its blocks, so the package grows.
- Two of the three open bugs end. The third stays, by rule 2: a replaced validator of four keeps its power until the new one runs, since each of three would hold a third.
