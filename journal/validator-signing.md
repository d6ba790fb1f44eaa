# Signing after a lost or rolled-back disk

## Problem

A validator that returns with an old or empty disk has forgotten what it signed. It must not sign
those heights again, yet a new network, where nobody has any state, and a restart of all validators
must both proceed unattended.

## First attempt

Without state, or with a state that a commit proves stale, the validator publishes a nonce and signs
only above the block that holds it. The exception was height 1, on the assumption that CometBFT hands
over from block sync to consensus at height 1 only if no peer has a block.

The first test that wiped a running validator disproved it. CometBFT skips block sync for a validator
with at least `total/3` of the power, in integer arithmetic, which is every validator in a set of
four or five. The wiped validator signed height 1, had a state from then on, and voted again on the
old heights while it caught up. Its log said `found conflicting vote from ourselves`. An old disk
would have done the same, because each new signature moved the state past the commit that could have
exposed it.

## Options

| Option | Fault |
| --- | --- |
| Force block sync | It trusts the first peers, which may be empty too |
| Refuse to sign until two thirds report a height that the validator has reached | CometBFT never repeats a refused vote, so validators that start one after another would wait for each other for ever |
| Refuse up to a quantile of reported heights | A liar among few answers sets a height that is never reached |
| Before consensus starts, collect signed blocks and refuse up to the highest | Chosen |

The survey adds one round trip to a start, or at most a second if a validator does not answer.

The signer keeps its state in Pebble with one fsync. CometBFT's `FilePV` renames a file and does not
sync the directory.

## The surveyed height can need votes again

The first version assumed that a verified block proves that its height needs no more votes. That holds
only for the heights below it. A commit is not synced before the next vote, so its only holder can show
it to the survey and then lose it, fail, or withhold it. The restarted validators then refused even
to repeat their recorded precommits, and the chain stopped. `TestLockAndPrecommitSurviveAPowerLoss`
reproduces that refusal with CometBFT.

| Option | Fault |
| --- | --- |
| Survey again after a stall | A Byzantine holder goes on showing the block and withholding its content |
| Sign only votes for the surveyed block | A validator without its content prevotes nil, and a round ends only after two thirds have prevoted |
| Sign at that height unless a commit up to it holds an unrecorded signature of this key | Chosen |

The cost: a rollback that no commit reveals could formerly cause conflicting votes only above the
surveyed height, and now at that height too. The fault model counts such a rollback as Byzantine.

## An empty disk is no first start

The exception for height 1 was still wrong. Three wiped validators of four, with the fourth down, found no block
in their survey and made a second chain whose receipts verified. No answer of a peer can tell a new network from
a wiped one; only whoever creates the key knows that it has never signed. `nodedir.Create` now records that in
`data/`, and the first start moves it into the signing state.

A directory that the first release created and never started looks exactly like a restored copy of the keys. Taking
the missing lock file as a sign was rejected for that reason, so such a network must make its first block under that
release.

## A rollback that checkpoint sync hides

A rollback was detected in replayed commits, and a sync skips those.

| Option | Fault |
| --- | --- |
| Require a nonce after every sync | A chain that needs this validator's vote can never include the nonce |
| Fetch all skipped commits | They are pruned, which is why the validator syncs |
| Each validator keeps every key's latest precommit, and shows it in the survey | Chosen. The vote proves itself, so one honest answer is enough and a false one does nothing |

The nonce is now stored. A new key gets power through its nonce, and a restart between sending it and seeing its
block would otherwise leave a validator with power that waits for a second one. A stored nonce can come back with
an old disk, so it is discarded if any known signature is above its block.

## Damage that looks like a torn write

Pebble cannot tell a flipped bit near the end of its log or manifest from a write that a power loss cut off. It
opens an older state without an error, and the signer then signed a second precommit.

| Option | Fault |
| --- | --- |
| A second file, synced before each vote | Doubles the fsyncs on the path of every receipt |
| The same, synced in parallel | A power loss can leave the file ahead, which looks like damage, on all validators at once |
| A second file, written after Pebble's sync and synced in the background | Chosen. It costs a vote one `pwrite` |

It misses damage only together with a power loss, and only to the votes of the last 250 ms.

## State for a stalled chain

Block h proves the state after block h−1, but a cleanly stopped validator stored the state after h. It could prove
nothing until the next block, which a stalled chain could not make while its third validator needed a checkpoint
or the registry. An undo log would have given the older root under the wrong version number. The newest version
now simply stays in memory, so each start replays one block.

Pruning had a similar cycle: hosts that were down for longer than `retained_blocks` needed the proofs of their
last rounds, and no later round could come without them. Keeping whole blocks for an idle runtime would stop all
pruning, because CometBFT prunes only a prefix. The proofs of each runtime's latest 512 rounds are copied out
instead. A validator that syncs does not copy them from its peers.
