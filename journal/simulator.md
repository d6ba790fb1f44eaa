# The simulator and the fault tests

## Problem

The round protocol had only text scenarios, each of which drives one node. Its failures involve
several nodes and rare orders of events, and its tail latency is hidden by noise on real machines.

## Choices

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| Consensus | CometBFT in the loop: it owns goroutines and timers | One real ledger whose agreement only takes time, with stale feeds and a hostile block proposer |
| Signatures | A build tag with fake ones, which could reach a release | Real ones. A seed of about 35 rounds costs 0.08 s of CPU. Only the engine is memoized |
| Byzantine code | Hooks in the protocol | A wrapper that rewrites an honest node's actions, shared with real processes |
| Faults per seed | All at once | A few kinds. Two in five seeds have no epoch change: all of the first 11 failures were among those, since a new committee ends any deadlock |
| Progress | "A round finalizes" | Every transaction is answered and then no message flows, which also finds endless retries |

## Bugs

No seed broke a safety check. 11 of the first 300 never made progress.

| Found by | Bug | Fix |
| --- | --- | --- |
| Simulator | Members that saw a stall withheld their votes from the proposer, which never voted for a challenger. With no spare seat, neither side had a quorum | The proposer runs the stall timers too |
| Simulator | Nobody replaced a silent proposer before round 1: timers needed a transaction, and transactions needed round 1 | The timer runs from activation |
| Simulator, 3 in 8,000 seeds | A member that alone saw the proposer forge a signature challenged it for the rest of the epoch | A lie counts for a second |
| Simulated latency | A convicted node accepted transactions that it could no longer forward: p99 1,302 ms | It refuses clients |
| Reading | A member never repeated a failed execution; one transient failure set a transaction aside until its expiry; a conviction voided a submitted commitment for 400 ms; an overloaded proposer refused the alerts by which it was judged | See docs/rounds.md |
| Real processes | A deposed slow or censoring proposer still answered from finalized rounds, so the client never demoted it. p99 of a 10 s run: 2,390 and 3,320 ms | The client resends when the proposer changes: 588 and 907 ms (loaded machine) |

A run of 100,000 seeds (3.4 million rounds, about a minute on each of twenty 8-core machines) reached
every mark in at least 2,400 seeds, and one seed failed. Seed 9146 has five slow members, 150 ms per
execution and 1 s epochs, and did not clear its backlog within 90 s. The stall timer outlasted the
epoch, and each new proposer had to find the slow members again. The whole timer now halves for a
silent proposer, and late voters are remembered for one epoch; the backlog then takes 48 s. Two later
runs of the same 100,000 seeds, on 7076db1 and bc47b8f, had no failure.

## Removing safety rules

Each rule was removed alone, with `go build -overlay`.

| Removed rule | Caught by | Failing seeds |
| --- | --- | --- |
| The fsync before a vote | `durability` | 250 of 250 |
| The quorum count (one vote fewer is enough) | `right-result` | 15 of 250 |
| The startup nonce | `verified-tip` | 49 of 250 |
| The lookup of executed IDs | `at-most-once` | 65 of 250 |
| The validators' check of the parent hash | `sequential-rounds` | 12 of 2,000 |
| Evidence needs the finalized round's input | `conviction` | 106 of 250 |

The first version missed two of these. Its validators were always current, so the nonce had no
purpose, and its blocks came from the honest selection, which follows parent hashes by itself.
The stale feed and the hostile block proposer were added for that reason.

## Tail latency

`simulate latency`: 25 hosts, 7+5, 30 ms round trips, blocks of 120 ms ± 25%, 8 ms per execution,
200 tx/s for 300 s, and the fault in each of six epochs. The model has no consensus tail and no CPU
limit, so these figures are the protocol's share and a lower bound for a real network. They precede
the two changes for seed 9146.

| Case | p50, ms | p99, ms | Max, ms | Stall, ms | Executions per round |
| --- | --- | --- | --- | --- | --- |
| One epoch | 302 | 415 | 462 | 262 | 7.00 |
| Epoch changes | 301 | 414 | 461 | 262 | 7.01 |
| Lying member | 301 | 413 | 471 | 260 | 7.05 |
| Slow member | 303 | 419 | 517 | 293 | 9.01 |
| Lying proposer | 305 | 416 | 462 | 286 | 7.05 |
| Slow proposer | 302 | 422 | 733 | 417 | 9.01 |
| Equivocating proposer | 306 | 480 | 1,178 | 877 | 8.78 |
| Censoring proposer | 304 | 445 | 1,416 | 257 | 7.02 |
| Slow proposer and four successors | 303 | 1,374 | 2,765 | 2,046 | 12.02 |
| Killed proposer | 304 | 519 | 1,062 | 539 | 7.25 |
| Killed primary | 303 | 416 | 468 | 257 | 7.26 |

A slow member in 5% of the committees costs 1.4% more executions. Commitments have 684 to 687 bytes.

What each change gains, measured by removing it alone. These runs have a slow proposer in each of
eleven 10 s epochs, so that the takeover decides the p99, and batches every 40 ms.

| Without | p99, ms | Stall, ms |
| --- | --- | --- |
| Nothing removed | 624 | 580 |
| Naming a proposer to clients only after its first finalized round | 829 | 581 |
| Starting the stall timers when the proposer changes | 815 | 832 |
| Halving the stall timer for a silent proposer | 718 | 823 |
| Announcing a takeover to hosts without a seat | 640 | 714 |

Halving the overdue timeout while no round is in progress cut a killed proposer's stall from 689 to
541 ms. Letting one backup stand in for a convicted primary, instead of two, cut executions per round
from 8.2 to about 7.1.

Batches every 10, 20, 40 and 80 ms gave a p99 of 373, 367, 376 and 407 ms. Pacing them at three
quarters of a block, which relieves the validators, therefore costs about 40 ms.

The wrong guess was that takeovers decide the p99. With clients that chose nodes at random, a slow
*member* gave 825 ms: each faulty host delayed the 4% of all transactions that entered through it.

## Real processes

`maren fault-test --committee 7+5 --compute-nodes 13 --runtimes 1 --rate 2000 --epoch 1h --fault FAULT`
on an idle 8-core machine (AMD EPYC), with 4 validators. Each row is one run of 9 to 18 s with one to
three faults of 4 or 7 s. Every history was correct, with every request finalized.

| Fault | p99, ms | Stall, ms | Remark |
| --- | --- | --- | --- |
| `kill:proposer`, `pause:proposer` | 588, 715 | 456, 425 | |
| `kill:member`, `pause:member` | 138, 126 | 159, 87 | |
| `kill:validator`, `pause:validator` | 145, 532 | 113, 653 | An earlier build on a loaded machine stalled 1,315 ms after a kill |
| `wrong-root:proposer`, with `:5` | 221, 136 | 124, 92 | Every liar convicted |
| `wrong-root:proposer:6` | 12,000 | 6,758 | The fault lasted 7 s. Three liars were convicted again after their reinstatement; since this run, earlier votes are no evidence |
| `slow:proposer`, with `:5` | 825, 2,200 | 676, 1,420 | |
| `censor:proposer` | 1,370 | 153 | |
| `stale-reads:host:6`, `incomplete-reads:host:6` | 149, 164 | 95, 115 | |
| `pause:region` | 638 | 651 | |
| `pause:validator:2` | 4,280 | 4,154 | The fault lasted 4 s |
| `full-disk`, `torn-log`, `old-disk`, `empty-disk` of the proposer | 585, 1,190, 668, 674 | 543, 453, 387, 712 | Ready again within 2 s |

For overload, one runtime of a 3+2 network was limited to two transactions per batch, about 300 tx/s,
and was sent 4,000 tx/s for 30 s. It kept finalizing 295 tx/s, and refused the excess. The fullest pool
held 32,375 transactions, in a process of 259 MB. The other runtime, at 200 tx/s on the same nodes,
kept a p99 of 155 ms. With a client timeout of 20 s, 84,345 requests ended with a proof of
non-execution and 21,889 as unknown.

With 3 of 10 validators that withheld reveals, or sent invalid dealings or reveals, epochs of 3 s went
on (8 in 27 s). With 3 of 4 withholding for 9 s, one epoch change was seen, and no stall.

Clock skew was tested with a build whose `time.Now` adds an offset (`go build -overlay`). With one or
two of four validators 60 s ahead and compute nodes up to 60 s off in either direction, transactions
kept a p99 under 100 ms at 60 to 170 tx/s. Clients 60 s ahead or behind got their receipts, and their
reads failed with an error that names the clock skew.
