# Proposer reputation

## Problem

At full size a commitment waited 126 to 160 ms for its block, against a limit of 78, and late heights set every runtime's
p99. About a quarter of the 40 virtual machines lose 2 to 4 of their 8 cores to the hypervisor, for seconds to minutes.
CometBFT gives their validators the same turns as all others. Over 640 heights, by quintile of how late the proposer usually commits:

| Quintile | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Mean time of a height, ms | 87 | 88 | 92 | 96 | 111 |
| Failed first rounds, % | 1 | 1 | 2 | 2 | 5 to 9 |

A dead site also costs a nil round for each of its turns. [Racing proposers](block-cost.md#the-tail) were rejected earlier,
because faulty validators would win every race. [The manual](../docs/validators.md#proposers) has the rule that was built.

## Does presence in commits predict a late height?

The timelines of six full-size runs show when each validator sent its precommit, but not which ones a block held. A script
took the first 67 to reach the next proposer, with 15 ms between sites. It then kept only the heights whose real proposer
was among the best by those commits. **These are estimates from recorded runs, not runs of the rule.** Heights above 900 ms are left out.

| Proposers kept | Heights | Mean, ms | p99 | Over 150 ms, % | Failed first rounds, % |
| --- | --- | --- | --- | --- | --- |
| All | 3,126 | 102.7 | 244 | 3.8 | 3.3 |
| Best 80 by 32 commits, five heights old | 2,578 | 97.7 | 159 | 1.2 | 2.1 |
| Best 67, the same | 2,155 | 96.1 | 144 | 0.6 | 1.8 |
| Best 51, the same | 1,671 | 94.7 | 141 | 0.2 | 1.6 |
| Best 67 by 4 commits | 2,440 | 97.3 | 150 | 1.0 | 1.8 |
| Best 67 by the newest 32 commits | 2,170 | 95.9 | 143 | 0.5 | 1.8 |

So the gain is in the tail, and only 6% in the mean. Fixing five heights ahead costs almost nothing, and makes the
predictions of proposers exact. A timeline names the proposer with the longest wait, so a skipped silent one may be
counted against its successor here.

That table suggested 16 commits and a score capped at one half. It hides a bias: a slow validator has always waited
longest, so it gets a turn as soon as its score touches the cap by chance. The second script ran the whole rule over
the same commits, and counted the selected proposers that had committed the previous height over 60 ms after the median.

| Rule | Late proposers, % |
| --- | --- |
| Rotation | 2.66 |
| 16 commits, cap 8 | 0.54 |
| 32 commits, cap 16 | 0.36 |
| **32 commits, cap 20** | 0.21 |
| 32 commits, no cap | 0.26 |
| 64 commits, cap 40 | 0.19 |
| The chosen rule without reserved turns | 0.10 |
| With every 8th turn reserved, not every 32nd | 0.41 |
| With 51 heights between a validator's turns, not 67 | 0.22, and 0.11 without a cap |

Reserved turns are half of what remains. They stay, since without them faulty proposers could keep an honest one out for ever.

## Rules against an adversary

In these models 33 of 100 validators are faulty, are in every commit, and omit 33 honest precommits from their own blocks.

| Rule | Faulty share of the turns | Longest faulty sequence |
| --- | --- | --- |
| Rotation, at random positions | 33% | 4 |
| The highest score proposes | 100% | All 6,000 heights |
| Rotation that skips all but the best 67; the adversary omits those whose turn is next | 84% | 42 |
| **No second turn within 67 heights**, four strategies | 48 to 50% | 33 to 48 |

The first three rows are one seed of a script. The last is `TestTurnsStayWithinTheirBoundsWhateverFaultyProposersOmit`,
where the adversary has adjacent addresses, and in half of the cases chooses every commit. Its bound needs no assumption
about scores, as in Carousel, which excludes the latest authors. **The price is that faulty validators can have half of
the turns instead of a third**, each of which can cost `propose_timeout`. The same distance limits the gain: the rule
avoids at most 33 validators, so with a dead site only 8 slow ones.

The higher share broke another bound. The block interval used the median of 128 blocks, of which faulty proposers could now
have 66. Each proposer now counts once. `HandoverBlocks` and the default `min_blocks_before_seal` are 100, and so still contain an honest turn.

| Other option | Why not |
| --- | --- |
| Lower the score after a failed turn | Among timely validators, 0 of 49 turns after a failed one failed, and 37 of 2,025 others. A faulty proposer would just propose shortly before the timeout |
| Keep the schedule in the ledger's state | No disagreement would be possible, but a bug would stop the chain, and each idle block would write |
| Compute it from stored blocks alone | A validator holds one block after a checkpoint sync |
| Take the latest turns from the headers' proposer addresses | CometBFT accepts any validator's address there, and a failed turn leaves none |
| Score the precommits' timestamps | They depend on clocks, and each validator chooses its own |

The schedule is thus a row in the archive, about 3.5 KB for each block with 100 validators, of which the latest 512 are kept.
A checkpoint sync takes it from a third of the validators, like CometBFT's priorities. Past turns determine later ones,
so a wrong row would never heal. The reset at every 1,024th height heals it, and at first let 66 faulty turns be consecutive.

## What the faulty turns can do

A faulty proposer can omit every transaction, and once one is overdue it can take `propose_timeout`, 600 ms, for its block. It can also fail its round.
Addresses are hashes of keys that their owners choose, so 33 adjacent turns in the rotation cost only a few thousand generated keys. These figures are calculated.

| 33 faulty validators of 100, honest blocks of 100 ms | Rotation | Reputation at first | Now |
| --- | --- | --- | --- |
| Consecutive blocks that omit a transaction | 33 | 66 | 33 |
| That delay | 20 s | 40 s | 20 s |
| Honest blocks between two such sequences | 67 | 34 | 34, and fewer around a reset |
| Share of the time in faulty turns | 75% | 86% | 86% |
| Failed rounds in a row, if they never propose | 33, in a height; then 32, and so on | 1, and then the rotation's | 2, and then the rotation's |

The guarantees of 6afa18a state no share of the turns and no time for inclusion. These depend on turns:

| Promise | Under reputation |
| --- | --- |
| Fewer than a third can neither fork nor stop the chain | Safety ignores proposers. From round 2 on, the rotation applies |
| They can neither delay nor bias the beacon | Any threshold of dealings includes an honest one. Omitting dealings or reveals delays an epoch by one faulty sequence, **which had doubled** |
| The previous committee has 100 blocks, a pooled change 128, and a statement `min_blocks_before_seal` | The defaults held an honest turn. **A network that had set 34 to 66 blocks lost it** |
| The bound on an account's wait | It is stated in the time to finalize a round, whose worst case **had doubled** |

So the 66 consecutive turns were weaker, and the rule is tighter now. One half of the validators shares the 33 turns before a reset, and the other half the 33
after it, so any 34 consecutive turns go to distinct validators. The model's longest faulty sequence is 33 under all four strategies, and its share 48 to 50%.
The price is that 66 of 1,024 turns choose the best 33 of 50, so a half with over 17 slow validators gives turns to some.

The share stays, and it is worse than the rotation's: a network under this attack is slow for 86% of the time instead of 75%. A distance of 75 turns would
lower the share to 44%, but with one of four sites cut off it would leave no choice among the others.

Round 1 now goes to a validator of the latest commit. Faulty proposers choose those commits, so they can take every second round after their own turns.

## Real processes

`bench/consensus --validators 16 --runtimes 12 --round-interval 70ms --duration 20s`, on four cores over loopback, with the data
in tmpfs. Old and new alternated three times. Other work kept the machine's load average near 50, and the block interval follows that load.
`--slow 4` pauses four validators for half of the time, up to 200 ms at once. Times are in ms.

| Fault | Version | Failed rounds | Block p50 | Block p99 | Latency p50 | Latency p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `--slow 4` | Rotation | 9, 20, 18 | 75, 74, 83 | 205, 204, 215 | 81, 82, 83 | 276, 251, 241 |
| | Reputation | 2, 1, 2 | 84, 90, 79 | 157, 126, 155 | 79, 83, 78 | 236, 242, 226 |
| `--dead 4` | Rotation | 48, 62, 60 | 104, 76, 76 | 161, 117, 136 | 96, 74, 68 | 178, 135, 143 |
| | Reputation | 2, 2, 1 | 89, 79, 72 | 122, 132, 143 | 81, 73, 74 | 139, 148, 161 |
| None | Rotation | 0, 0, 0 | 74, 78, 91 | 97, 126, 126 | 65, 72, 83 | 111, 139, 152 |
| | Reputation | 0, 0, 0 | 73, 85, 76 | 97, 128, 101 | 67, 75, 67 | 115, 146, 118 |

Failed rounds nearly vanish. With dead validators no time is gained here, since a nil round on loopback takes a few ms.
With slow ones the latency gains less than the blocks; senders that follow a paused validator may explain that, which was not checked.
A first pair with `--slow 4` ran on the shared disk at a load average over 100, with blocks of 200 ms. There reputation
was worse: 8 failed rounds against 5, and a block p99 of 1,318 ms against 675. A first pair in tmpfs had 1 against 13, and 105 against 199.

## What else delays a proposal

In four full-size runs, 2,303 heights without a failed round took these mean times, in ms:

| From the median commit to the proposer's | From there to the proposer's prevote | To a prevote in its site | To one in another site |
| --- | --- | --- | --- |
| 3 | 26 | 5 more | 19 more |

The 26 ms are mostly the pause for the [block interval](block-interval.md). A first test found no relation to the previous
block's duration, because the interval itself moved between 71 and 106 ms within the one run examined. Against the period of the
surrounding 20 heights, the wait equals the time that is left of it within 5 ms, down to a floor of 10 to 16 ms.
By inference, about 15 ms of each height are pacing, 10 are building, checking and signing the block, and 4 are hubs and the voter's check.

## Done

- The rule in `internal/validator/reputation`, with its model, and a test that pins protocol 4's schedule.
- Its use in round 0, its storage and checkpoint sync, and the gate on the protocol version before each block.
- Predictions of proposers and regions follow it. Under the rotation, they were one height off after a skipped proposer.
- The block interval counts each proposer once, under all protocols.
- The tests of `internal/validator/comet` run with reputation, the seeded fault simulation included.
  Nine mutations of the new code each failed a test.
- Ten end-to-end tests of validators pass, and the upgrades from 6afa18a with and without a halt.

## Remaining

1. Runs of the rule at full size, alternating, also with a site cut off. All figures for that size above are estimates.
2. The whole end-to-end suite, the race detector beyond the new consensus tests, and the upgrades from 0befe2f and 50018ec. A test that waits for a slow validator's
   proposal may now wait 128 heights.
3. An independent check of the promises under faults and load.
4. The seeded simulation has no adversary that forges commits for the scores; only the model has. Its runs are short,
   so a long comparison of both modes is missing too. Healing at a reset is tested only in the model.
5. No metric shows a validator's score or turns, and nothing logs a disagreement about the schedule.
6. Round 2 can go to a slow or dead validator.
7. A new consensus key is a candidate at once, so each change of a faulty validator's key can give it one more turn.
8. Hubs are still chosen [without regard to scores](validator-cost.md#not-done).
