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
