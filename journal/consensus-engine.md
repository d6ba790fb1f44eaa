# Consensus engine

## Problem

A commitment waits half a block for the next proposal and most of a block for the decision, so the
block interval counts about 1.5 times in every receipt. With 30 ms between sites, three one-way delays
put the floor at 45 ms. In the first reference run, where validators shared machines and disks with
compute nodes, a block took 580 ms.

## Choice

CometBFT v0.40.1, embedded and not forked: its safety rules are the part that is hard to get right,
and its delivery, timeouts and storage can all be replaced from outside. Prototypes with an empty
application (100 validators on two cores each, 400 commitments/s) gave the starting point:

| Prototype | Block p50, ms | Submit to commit p50 | p99 |
| --- | --- | --- | --- |
| Stock | 1,372 | 1,094 | 1,781 |
| Tuned gossip, 8 peers | 204–210 | 333–338 | 484–648 |
| Votes and proposals pushed | 120–123 | 194–203 | 416–647 |
| The same, 5 validators dead | 120 | 204 | 736 |

## What each change gained

`bench/consensus --validators 100 --round-interval 100ms --duration 20s`: the real ledger and beacon,
400 commitments/s with 7 signatures each, 40 virtual machines with 8 AMD EPYC cores, four sites 30 ms
apart, fsync on. Traffic passed through tunnels that use the same cores, and processor speeds vary
between machines. Latency runs from submission until the sender has verified the block. Figures are
medians over the machines, in ms. Each row adds to the one above, and is **one run**: differences of
under 10% mean little.

| Version | Block p50 | p99 | Latency p50 | p99 | Worst machine's p99 | Cores per validator | CPU ms per block |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tuned gossip (2b381f6) | 241 | 290 | 375 | 521 | 550 | 0.99 | 237 |
| Push to every validator, compact proposals (2c67343) | 130 | 271 | 210 | 375 | 495 | 1.09 | 142 |
| Gossip only for an overdue height (cc397b8) | 118 | 214 | 191 | 372 | 453 | 0.85 | 100 |
| One log: 2 syncs per block, not 10 (73b181d) | 93 | 143 | 164 | 248 | 282 | 0.98 | 91 |
| Hubs (f25f573) | 81 | 122 | 140 | 214 | 233 | 0.80 | 65 |
| The same, 5 validators dead from the start | 78 | 137 | 134 | 203 | 232 | 0.78 | 61 |

The hub row also has the proposal without a sync and a cheaper pool admission; those were not measured
apart. With that version, blocks in the reference run (20,000 tx/s, no faults) took 128 ms: 47 until a
checked proposal, 30 for prevotes, 44 for precommits and the commit, and 6 to sign. Compute nodes had
also become cheaper since the 580 ms.

**Gossip.** CometBFT announces each received vote to each peer, over a thousand messages per block and
validator. Peers send only for the position that a validator has announced, so withholding the
announcements turns gossip into a request.

**One log.** CometBFT syncs its write-ahead log before and after each vote and at the end of a height,
its block store once and its state store twice; the signer adds one per vote. On a disk shared with
compute nodes a sync averaged 11 ms. Most of those syncs only order separate files. In one Pebble log
the order is free, and the signer's sync covers all before it. CometBFT has an interface for its log but
no setter, so one unexported field is set by reflection. Rejected: a log that is never synced. A
validator would forget its lock in a power loss, and all validators can lose power together.

**Hubs.** All-to-all voting is 9,900 messages per phase. Through two hubs in each of four regions it is
800, plus 24 per hub and batch. Nobody can act on fewer votes than a quorum, so holding them until then
costs only the hop within the region.

**A cost that grew with the height.** For each block, CometBFT's executor loads the validator set, and
replays the proposer rotation since the last stored one, up to 100,000 heights. That is invisible in a
short run and takes 92–101 ms at the end of the period, about two hours in. The executor reads no
priorities, so it now gets the set without them.

## Later changes, on another set of machines

| Run, one each | Block, ms | Latency p50 | p99 |
| --- | --- | --- | --- |
| Consensus alone: hubs | 74 (p50) | 129 | 197 |
| Consensus alone: e6e8316 | 73 (p50) | 128 | 222 |
| Reference run without faults: e6e8316 | 124 (mean) | 349 | 870 (worst runtime) |
| The same, validators at nice −10 | 102 (mean) | 318 | 1,790 (worst runtime) |

e6e8316 verifies votes in batches and prunes the pool off the consensus goroutine, verifies dealings
beside commitments, and precommits nil at once in a skipped round. On idle machines that gained nothing
measurable. In the reference run the two voting steps fell from 74 to 63 ms, but the machines differed.
A higher priority made blocks faster, but one runtime then lagged for 7 s, so it is not the default.

About once per epoch a proposal took 256–512 ms. Applying the seal, election or activation took under
30 ms on a loaded machine, which does not explain it. The suspect is that hundreds of compute nodes
renewed their statements in an epoch's first blocks, together with the dealings. They now renew after
a random delay; **its effect is not measured**.

| Fault, with e6e8316 | Result |
| --- | --- |
| One of four sites is cut off for 7 s, consensus alone | Longest latency 794 ms on the median machine, and 10.8 s inside that site |
| Two power losses on all 10 machines of 25 validators and 10 compute nodes, at 1,000 tx/s | Resumed unattended, longest stall 4.3 s, history correct |

## Catching up without votes

In [a check of the promises](independent-checks-promises.md), one height took 20 s after a partition had left 69 of
100 validators. The guesses were a lock held by a few validators, and a change to gossip. The logs show neither:
the seven validators of one slow host were up to 50 heights behind when the partition began, and the quorum of 67
waited while they applied about three blocks a second. With 31 validators killed on machines that were not saturated, a block took 122 ms.

Catch-up fed each fetched commit to consensus as votes, so the validator signed a precommit for every old block,
with an fsync. The fetch's deadline also counted that time against the source, which was then dropped for a random,
perhaps unreachable one. Now a block goes through CometBFT's `IngestVerifiedBlock`, and only the wait for the source counts.
Whether that host lacked disk or CPU time is not known; this change helps mainly with the first.

To reproduce it, `strace` added 100 ms to each fsync of one validator at 100 tx/s. After 13 s, just enough others were
paused to make the quorum depend on it. Two commits alternated, with four networks at a time on 32 cores. The figures
are the longest stall, in seconds:

| Comparison | Commit | 4 validators, 1 paused, 9 runs | 16 validators, 5 paused, 3 runs |
| --- | --- | --- | --- |
| The whole change | 8ca07fe | 45–49 | 39 |
| | 661ba73 | 0.4–2.0, median 1.0 | 1.0–1.3 |
| Starting no height during a fetch | 5c72b5f, which only ingests | 0.6–10.8, median 1.4 | 1.3–2.3 |
| | 661ba73 | 0.4–1.2, median 1.0 | 0.6 |

The second rule cut the slow validator's lag from 8–21 heights to 0–4 among four validators, and from 4–11 to 2–5
among 16. On a loaded machine its gain was within the spread. The remaining second matches the timeout of a fetch from a paused validator.

`IngestVerifiedBlock` closes its reply channel when consensus stops, and consensus may then send on it. The race
detector found this; a validator now ends its catch-up before it stops consensus. A review found that this wait never
ended if the block's write failed, so such a failure now ends it too.

## Wrong guesses and limits

- The first hub run had blocks of 119 ms (4-core machines). The benchmark had spread each region over
  the sites, so the hop from a hub crossed sites too. Hubs need regions that are real.
- The least block interval was counted from the commit before last, so a fast network made blocks at
  up to twice the intended rate. It now counts from the start of the previous height.
- In the reference run about 2% of heights needed a second round. A few validators on saturated
  machines lagged by seconds, and the likely cause is that they were skipped as proposers.
- Dealing one per block instead of four would flatten the beacon's cost. It was not tried, because 33
  faulty dealers in a row would then hold up an idle chain for half a minute.
- A hub does not ration senders. A validator that floods it can push its region onto gossip.
- The prevote's sync could be reserved as the proposal's is. After a restart of all validators nobody
  could then prevote, and Tendermint has no timeout for that.
