# The reference run with both the fixes and the speed work

## Questions for many machines

One machine cannot show what 15 nodes on one file system, 100 validators and 30 ms between sites do to the tail. So:

1. Where does the merged tree lose time against 042c8e2, beyond its fsyncs?
2. What does each repair gain by itself?
3. Does the result hold a worst p99 of 600 ms and a p50 of 220 ms for 300 s, and 800 ms at 70 ms between sites?

## Method

[`bench/series`](../bench/README.md#many-machines) ran all of them, on the machines' root disks. A letter names the set of machines. "Steal" is the sum of the cores that
the 40 hosts lost to their hypervisors. Every history was correct, no node ended, and as many nodes were unready as had been convicted.
A run marked * is invalid: a generator's send lag exceeded 50 ms at its p99, or 500 ms once. That bound was set before the first run.

| Driver design | Verdict |
| --- | --- |
| One machine starts commands on the others | It needs a remote shell everywhere |
| A fixed schedule by the clock | Each step would wait for its worst case, on 368 cores |
| **Each machine follows the plan, and waits for the others' files** | Chosen. A run takes 40 to 60 s beyond its load |

## Short runs: 60 s, epochs of 20 s

Times are in ms. `sign` is a block's votes, and `answer` the time from a block to the receipts; both are a mean and a p99.

| Code | Set | Steal | p50 | Median p99 | Worst p99 | `sign` | `answer` | Disk flushes a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Trial merge, f1842b1 * | a | 88 | 480 | 991 | 2,870 | 21, 171 | 47, 466 | 388 |
| 042c8e2 * | a | 61 | 298 | 535 | 1,660 | 6, 51 | 1, 7 | 160 |
| Trial merge * | b | 45 | 279 | 598 | 914 | 9, 70 | 8, 27 | 570 |
| With [one sync for a validator's vote](vote-durability.md) * | b | 51 | 282 | 507 | 715 | 5, 44 | 8, 39 | 474 |
| And for [a host's vote and answer](receipt-durability.md) * | b | 39 | 257 | 500 | 620 | 4, 33 | 5, 21 | 374 |
| And [withdrawals](slow-proposer.md); a generator lagged by 1.4 s * | b | 40 | 255 | 1,760 | 1,890 | 4, 31 | 7, 49 | 379 |
| 042c8e2 * | b | 43 | 247 | 559 | 1,680 | 4, 39 | 1, 12 | 182 |
| Both syncs and the [handover's repair](faulty-proposer-at-a-handover.md) * | c | 65 | 345 | 626 | 4,230 | 7, 54 | 27, 149 | |
| And withdrawals, two runs; the second * | c | 67, 57 | 320, 287 | 544, 509 | 624, 1,220 | 6, 50 | 9, 50 | |
| And pacing that ignores stolen time, two runs | c | 59, 57 | 299, 290 | 530, 515 | 715, 1,460 | 5, 44 | 7, 40 | |

**The rest of the trial's loss.** On set b the trial merge was 32 ms behind 042c8e2 in the median, and 10 ms after both repairs of its syncs. Most of it had been in
`commitment_to_block`: 151 ms, then 136, against 135. Only 5 ms of that was signing; the rest left with the hosts' repair, so the guess is that
their syncs delayed the validators on the same disk. What remains is the answer's sync, and 2 ms in a vote. These are single runs, and the steal differed.
The profiles of the two trees showed no other cost.

Wrong guesses:

- **That the syncs were the tail.** On these machines 042c8e2 had a worst p99 of 1,660 ms too. It came from an honest proposer on a machine that lost most of its cores.
- **That a probe could select quiet machines.** For set b, 52 were probed for 12 s and the eight worst dropped. A generator that had lost 0.01 cores
  in the probe lost 3.8 five minutes later. All later hosts were used as they came.
- **That four large generators suffice.** One that is two cores busy and loses three falls behind by a second. From set c on there were twelve with 4 cores.
- **That the block interval should ignore stolen time.** The period fell from 112 to 106 ms, the nodes took four more cores, and no latency changed beyond the noise.

## Two options within one run

Consecutive runs differ by more than most changes do, so one run of 120 s on set e gave each runtime its own settings. The figures are means over the 36 less
busy runtimes, with their standard errors.

| Option | Runtimes | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Only the primaries execute | 16 | 227 ± 2 | 388 |
| **Two backups execute too** | 20 | 211 ± 1 | 362 |
| One round in 20 may miss its block, as before | 12 | 216 ± 3 | 367 |
| One in 8 | 12 | 220 ± 4 | 385 |
| One in 4 | 12 | 218 ± 3 | 369 |

A round waits for the slowest of seven machines, so spare votes pay. The product calls them only for 5 s after a late vote, which costs nothing on quiet
machines, and replaces the retention of backups in full rounds. That retention for all rounds was tried first, and failed two simulator tests.

## Long runs: 300 s, epochs of 50 s

| Code | Set | Steal | p50 | Median p99 | Worst p99 | Worst window | Cores | Written, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| dd85c1b: withdrawals for slow execution | d | 40 | 226 | 412 | 653 | 1,290 | 98 | 22 |
| 6d926e5: for late blocks too, spare backups, the mirrored log * | f | 35 | 213 | 372 | 416 | 1,250 | 99 | 26 |
| 6afa18a, 100 s * | f | 27 | 323 | 638 | 5,940 | 7,520 | 157 | 43 |
| 6d926e5 | f | 36 | 214 | 369 | 437 | 821 | 98 | 27 |
| 6afa18a, 100 s * | f | 30 | 332 | 948 | 1,530 | 1,900 | 156 | 44 |
| **5f18a6c**: after the check of the round rules | f | 35 | 210 | 360 | 401 | 849 | 98 | 27 |
| 6afa18a, 100 s | f | 28 | 322 | 892 | 1,210 | 1,570 | 155 | 44 |
| **5f18a6c** | f | 26 | 200 | 326 | 358 | 699 | 98 | 28 |
| 5f18a6c * | f | 33 | 211 | 367 | 422 | 886 | 98 | 27 |
| **5f18a6c** | f | 35 | 211 | 367 | **410** | 768 | 99 | 27 |
| 5f18a6c, 70 ms between sites * | f | 41 | 379 | 609 | 654 | 1,550 | 84 | 20 |
| The same * | f | 40 | 379 | 607 | 668 | 1,070 | 84 | 20 |

One generator that kept pausing was dropped before the runs of 5f18a6c, and another before the last row. So the required 800 ms at 70 ms held only in invalid runs, although a pause adds to the measured latency.
6afa18a ran with the new client. `bench/BASELINE` was not run.

The first three runs of 5f18a6c had 18 handovers to a lying or slow proposer. Measured on the hosts, the slowest transactions of the worst three took 871, 763 and
641 ms, which is at most 660 ms above the median. The trial merge had needed 1.6 to 2.2 s.

## Where the time goes

The last valid run at 30 ms. Its median is 211 ms, against a limit of about 125: one round trip and a sync for the quorum, half a block period, the trips
and syncs of a block, and 13 ms for the client.

| Stage of the busiest runtime | Mean, ms | p99, ms | Limit, ms | 6afa18a: mean, p99 |
| --- | --- | --- | --- | --- |
| Admission to batch | 18 | 31 | 0 | 32, 171 |
| Batch to quorum | 46 | 92 | 33 | 109, 369 |
| Commitment to block | 121 | 230 | 78 | 210, 712 |
| Of a block: waiting for its proposal | 36 | 111 | 15 | 48, 270 |
| Of a block: both votes' quorums | 41 | | 30 | 48 |
| Of a block: signing and syncing the votes | 4 | 35 | 2 | 7, 50 |
| Block to answer | 4 | 17 | 1 | 13, 55 |

| Phase, median ms | Half | 90% | Last | Why the last are last |
| --- | --- | --- | --- | --- |
| Voters have executed a round, from its start | 21 | 33 | 33 | A slower machine; one node was last in 24% of the rounds |
| Validators have stored a block, from the first one | 5 | 14 | 225 | In 30%, one on the machine that lost most cores. No quorum waits for it |
| Hosts have finalized a round, from its start | 197 | 594 | 707 | Lazy hosts, for which no client waits |

| A machine with 8 cores | Median | 90% | Highest |
| --- | --- | --- | --- |
| Cores computing, of which the nodes take 2.5 in the median | 3.0 | 3.5 | 3.6 |
| Cores lost to the hypervisor | 0.8 | 1.8 | 2.7 |
| Idle cores with disk I/O pending | 0.08 | 0.10 | 0.13 |
| Threads waiting for a core; 12 in the median of 6afa18a | 3.0 | 5.5 | 10.6 |
| Sent, and written, MB/s | 15, 27 | 18, 31 | 22, 31 |

The machines are half idle, and mostly wait for each other. The slowest transactions, at 700 to 980 ms, met a handover to a starved machine, or blocks that were late.

## What stands in the way

- **The goals of 300 and 170 ms are missed.** Half of the distance to the limit is the commitment's wait. Late proposals and failed rounds set the p99 of every
  runtime: heights whose proposer is among the slowest fifth of the validators take 111 ms instead of 87, and fail in 5 to 9% instead of 1%.
- **The nodes take 98 cores.** On set b, 042c8e2 took 97 and the repaired merge 100, so the 87 of its earlier runs do not compare.
- **A machine writes 27 MB/s, against 15 for 042c8e2.** Voters write each round twice, and the validators' mirror came with a step from 22 to 25.
