# The margin quorum

## Problem

With 7+5 of 25 hosts, eight colluders held a quorum in 1.0% of the elections, and so almost surely within a year of daily
epochs. Two things made that worse. A new version was sealed at 15 ready hosts, who rank first, so eight that upgraded first
won 44.6%. And with regions of 4, 4, 4 and 13 hosts, the twelve in the small ones won every election. Validators finalize a round
before anybody else checks it, so only the quorum can prevent a wrong receipt.

The goal: fewer than a third of a runtime's hosts never finalize a wrong result, and any 10 of 25 may still fail.

## Options

Exact chance that one uniform election from 25 hosts gives colluders a quorum, from a design study. The margin rule asks for
one more vote for each skipped seat, up to the reserve quorum of 15. `TestMarginQuorumsAmongAllSetsOf25Seats` repeats the
row of 9+6 by enumeration.

| Option | 8 colluders | 9 | 10 | 12 | 14 | Hosts' CPU | Commitment |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Any 7 of 12, as before | 1.0% | 3.4% | 8.2% | 28% | 57% | | 7 votes |
| Any 9 of 15 | 0 | 0.25% | 1.6% | 14% | 47% | About +10% | 9 votes |
| Margin, 7+5 | 0.0023% | 0.015% | 0.070% | 1.0% | 11% | Unchanged without a fault | 7 votes |
| **Margin, 9+6** | **0** | 0.000049% | 0.00077% | 0.044% | 1.2% | About +10% | 9 votes |
| The same, in 365 elections | 0 | 0.018% | 0.28% | 15% | 99% | | |
| Any 15 of 25 | 0 | 0 | 0 | 0 | 0 | +19% to over +43% | 15 votes |

The study measured CPU time with 25 hosts on two shared cores, at 80 and 200 tx/s; its runs differed by about a quarter.

The zero comes from the nine primaries alone. The margin is for the ninth colluder and beyond:

| Hazard | Any 9 of 15 | Margin, 7+5 | Margin, 9+6 |
| --- | --- | --- | --- |
| Nine colluders among 15 ready hosts | 100% | 2.1% | 0.02% |
| Twelve colluders fill the regions of 4, 4 and 4 (sampled) | 100% | 100% | 0.049% |
| Eleven failed hosts stall the runtime (43% before) | 53% | 89% | 99% |

The last row is the price. Unready and convicted hosts count as failed, so five further faults need 19 ready hosts.

Rejected before, and still: electing again after a stall, which a coalition could repeat until it wins, and reserve seats that
vote for any caller, with which two faulty backups seize the runtime. An audit of one round in four by the other hosts would
detect a wrong round with 99% for nine colluders, but only after its receipts. It is not built.

## Corrections to the study's rule

- **A margin quorum also needs as many members as there are primaries.** The first implementation followed the study, and passed
  every unit test and 3,000 simulated seeds. On real processes `TestFourteenColludersFinalizeNothing` then finalized a wrong round:
  with 7+5, six members and seven reserve seats are 13 of the first 19, which reaches the margin although the earlier rule
  refuses them. Clients of 6afa18a would also have rejected such an attested answer. With the added condition, every margin
  quorum is an earlier quorum. For 9+6 of 25 nothing changes, and for 7+5 the odds of 14 colluders fall from 10.8% to 10.5%.
- **The committee names its rule.** Protocol 3 accepts and seals any engine version, so the engine version alone would have
  changed its verdicts.
- **A committee without reserve seats keeps the earlier rule.** The quorums are the same there, but calling in rank order is
  not free: a leading backup no longer replaces a primary. It also pushed seed 19894 of `TestChainThatExceedsThePoolsCompletes`
  past its limit of 93.6 s. That seed ends at 91.3 s under the earlier rule, so any change of timing can fail it.
- **New sizes do not wait for new code.** A new version now waits for N − b hosts, so seven of 25 can withhold it for ever.
  They would have kept 7+5 and its 1% with it. They now get 9+6 under the earlier rule from the next seal on.
- **`set_hosts` cannot outgrow safe sizes.** Otherwise the 28th host would silently end the promise.
- The study raised the default to 9+6 from 15 hosts on. It now follows the hosts: 7+5 up to 21, 8+6 up to 24, 9+6 up to 27.

## Calling seats

One missing member of 9+6 takes two backups, and four take reserve seats. A lost site holds about four of the 15 members, and
the reserve seats used to be called only after 0.4 to 1.5 s.

`simulate quorum --count 40`, and the same with `--committee 7+5 --engine-version 3`: 25 hosts in four sites 30 ms apart, 200 tx/s,
one handover in each run. A slow or lying seat is a new one in each epoch. A killed node stays dead from the middle of the first epoch
on. Each cell gives 7+5 under the earlier rule, then margin 9+6. The median quorum takes 40 or 41 ms in every case.

| Case | Slowest quorum before the handover: median of the seeds, ms | After it | Longest stall: median | p99 of transactions | Executions a round | Messages a round | Commitment, bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No fault | 43 → 43 | 43 → 43 | 272 → 263 | 437 → 435 | 7.0 → 9.0 | 59 → 73 | 684 → 813 |
| Slow member | 42 → 43 | 113 → 115 | 273 → 272 | 436 → 440 | 9.0 → 11.1 | 67 → 79 | 685 → 877 |
| Slow proposer | 42 → 43 | 86 → 43 | 287 → 273 | 442 → 453 | 9.1 → 11.4 | 78 → 97 | 687 → 884 |
| Lying member | 43 → 44 | 49 → 59 | 267 → 269 | 439 → 434 | 7.4 → 10.6 | 58 → 74 | 685 → 879 |
| Lying proposer | 43 → 45 | 46 → 58 | 280 → 270 | 442 → 443 | 7.6 → 11.1 | 67 → 91 | 687 → 880 |
| One primary killed | 101 → 117 | 43 → 43 | 273 → 258 | 442 → 435 | 7.5 → 9.6 | 62 → 76 | 684 → 848 |
| A site lost, not the proposer's | 117 → 121 | 81 → 43 | 268 → 259 | 447 → 439 | 7.5 → 11.9 | 64 → 92 | 690 → 996 |
| The proposer's site lost | 43 → 62 | 116 → 43 | 439 → 433 | 689 → 690 | 7.6 → 12.6 | 72 → 107 | 686 → 1032 |

The worst seeds: a first quorum after a site's loss took 544 → 168 ms, and a stall with the proposer's site lost 601 → 572 ms.
With a lying proposer, one round number of one seed waited 640 ms for its commitment, against 350 ms, and the longest stall rose from
457 to 527 ms. The simulator charges no CPU time for messages here, so it says nothing about loaded machines.

What each part gains by itself, from 30 seeds with that part removed, before the handover was reworked. Times are in ms.

| Part | Measured | Without | With |
| --- | --- | --- | --- |
| A region without a voter is unresponsive as a whole | Site lost: slowest quorum before and after the handover, medians | 160, 116 | 120, 44 |
| Every host learns from the seats that a commitment skips | Site lost: slowest quorum after the handover, median | 120 | 44 |
| Reserve seats follow p votes of members | Proposer's site lost: stall, median, and p99 | 777, 976 | 450, 695 |
| A challenger calls every seat at once | The same | 507, 728 | 450, 695 |
| A called reserve seat asks its caller for data before a distant member, who may be dead | Site lost: slowest quorum, worst seed | 234 | 209 |
| The call follows the unfinalized rounds | The same | 209 | 151 |

Reserve seats get no heartbeats, so they judged a dead proposer 400 ms later than the members. Heartbeats would have woken ten lazy
hosts ten times a second. Following p members costs nothing without a fault, and admits only rounds that the earlier rule had
certified already, so the bound on progress needs no new argument.

At first the members shared every vote with the reserve seats during a stall. Doing so only for a challenger's rounds saves 7 of 98 messages
a round with a lying proposer. The occasion was `TestFaultyProposerAtAHandoverDelaysNoTransactionForLong`, which missed its 550 ms by 0.8 ms and
now takes 443. That is mostly the timing of one seed: ten seeds give 443 to 532 ms now, gave 438 to 550, and give 436 to 580 under the earlier rule.

Tried and dropped:

| Idea | Result |
| --- | --- |
| One or two spare seats after a timeout, like the earlier "plus one" | No difference in any latency. The two spares for 5 s after a late vote apply under both rules |
| A spare in every round while a seat is late | The first round with a new slow member was faster in the median (57 against 115 ms), for 13.2 instead of 11.2 executions a round |
| Commitments only to the reserve seats that are called | 87 instead of 93 messages a round. The others turn lazy, and one handover took 514 instead of 125 ms |
| Reserve seats for every late vote | Not run. If a leader is paused, all its votes are late, and it would call 25 seats on loaded machines. Only a vote that is late after half a quorum counts |

A wrong guess: sending the unfinalized rounds first seemed useless, since it moved no median. A dead data source hid its gain in the worst seeds.

## Attested reads

Backups used to attest first, because they execute nothing. Under the margin that takes twelve seats of 9+6. The collector now takes
the first ten without the proposer, so primaries attest most reads. Its cost under load is not measured.

## On real processes

`maren bench --compute-nodes 25 --runtimes 1 --rate 300 --duration 20s --epoch 10s`, with all 29 nodes on three cores of a shared machine.
Three alternating runs each, with correct histories:

| Committee | Compute nodes' CPU, µs/tx | Validators' | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 7+5, the parent commit | 3,865, 3,991, 3,797 | 1,196, 1,268, 1,241 | 102, 100, 71 | 222, 566, 160 |
| Margin 9+6 | 4,738, 4,413, 4,699 | 1,184, 1,164, 1,231 | 142, 114, 103 | 326, 240, 234 |

These runs precede the withdrawal of slow proposers and the spare backups. The hosts take 19% more CPU time, about twice the study's figure. On these busy cores the median rises too.

| Test | Shows |
| --- | --- |
| `TestFewerThanAThirdOfTheHostsFinalizeNoWrongRound` | Validators refuse a round that the first eight seats have forged, or nine that skip one. Under load, eight colluders with the proposer are convicted, and two more hosts are killed |
| `TestDefaultCommitteeOutlastsItsFirstTenSeats` | The first ten seats are killed under load |
| `TestTypeScriptClientFollowsTheMarginQuorum` | The client refuses nine attestations that skip a seat. Its concurrent calls execute once each beside eight colluders, and with ten failed hosts |
| `TestUpgradeGivesAProtocol3RuntimeTheMarginQuorum` | A runtime of 6afa18a with twelve hosts goes from 3+2 to 4+3 while four hosts withhold the version, then to the margin, and outlasts five failed ones |

The first and the third fail if the rule is replaced by the earlier one.

The first version of the forging test could not fail: validators take commitments only from registered nodes, and it had no node key. Its last step,
in which fifteen colluders must succeed, showed that.

## Done

- Protocol 4 and engine 4. Engine 4 executes as engine 3 does, and only selects the quorum rule.
- The rule in `protocol/quorum.go` and `clients/typescript/src/verify/quorum.ts`, with `verify/testdata/quorum_vectors.json`.
- Elections, seals, guards and sampled odds; the defaults of a genesis, a deployment, a devnet and an upgrade; `runtime show`.
- Calls in rank order for rounds and attested reads.
- [Upgrades without a halt](upgrades-without-a-halt.md), which has its own list.

## Remaining

1. No run in the reference deployment. Measure the hosts' CPU time, the p99, how often load alone calls reserve seats
   (`reserve-called`), and scoped reads. `bench/series/reference.toml`, `docs/performance.md` and the limits in `README.md` still name 7+5.
2. Nobody but the author, a model, has checked the histories or the changed tests: `TestFiveDeadMembersCallNoReserveSeat` now names
   engine 3, the test of ten failed hosts expects a backup that proposes to execute too and makes a call after its load, the upgrade that leaves a quorum of compute
   nodes behind uses 3+3, and two tests of versions count to 5.
3. The simulator's tests of 7+5 and the end-to-end tests now run the margin rule. The earlier rule keeps its scenarios, 250 generated
   seeds and the upgrade tests, but no test of ten failed hosts on real processes.
4. An upgrade could be enacted with sizes that later hosts had outgrown. [Since fixed](independent-checks-successors.md).
5. A devnet allowed more hosts than its sizes covered. Fixed there too.
6. A backup that becomes the proposer executes in addition to the primaries, until it withdraws or the epoch ends.
7. `runtime show` samples 200,000 elections, so it prints odds below 0.0015% only as that bound. It counts unready members as alive.
8. The generated seeds reach the mark `beacon-stalled` with one seed of 250, so an unrelated change of timing can fail their test.
   The same holds for the two tests of single seeds named above.
9. Defaults stop at 38+26, which is less than a third of more than 114 hosts.
