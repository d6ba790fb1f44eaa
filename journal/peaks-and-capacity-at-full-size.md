# Peaks and capacity at full size

## Questions for many machines

One machine has a tenth of the reference deployment's cores, and no sites. So:

1. What do 9+6, the paged store and proposer reputation change in the reference run?
2. What stalls when one site is cut off during a fivefold peak, and for how long?
3. At which rate does the worst p99 pass 1 s, and which machine or stage is then the limit?
4. Does the busiest runtime fall behind because its nodes get only an idle node's share of a contended machine?

## Method

[`bench/series`](../bench/README.md#many-machines) ran all of them on 40 hosts, with 9 to 16 generators of 4 cores. Each letter is a new set of machines.
"Steal" is the sum of the cores that the hosts lost to their hypervisors, and it changes results more than most commits do, so only rows with one letter compare.
A run marked * is invalid, because a generator's send lag exceeded 50 ms at its p99 or 500 ms once. No history was incorrect and no node ended.
One shard each of the ramps on sets a and d was inconclusive, because of timeouts. Times are in ms, and ∞ means that over 1% of a runtime's transactions timed out after 10 s.

## The reference run

| Code | Set | Seconds | Steal | p50 | Median p99 | Worst p99 | Cores | Written, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 010b470: 9+6, the paged store and reputation | a | 70 | 49 | 285 | 484 | 530 | 114 | 21 |
| 80955d3: timed keys, [key tables](signature-batches.md), [less pacing](validator-cost.md), [cheaper reads](round-cost.md) | b | 70 | 34 | 215 | 331 | 419 | 106 | 22 |
| 2f83a61 * | d | 70 | 64 | 278 | 483 | 769 | 106 | 18 |
| caea831: two log files again * | g | 55 | 15 | 240 | 545 | 601 | 133 | 20 |
| 80955d3 * | g | 55 | 9 | 228 | 409 | 458 | 131 | 21 |
| caea831 * | g | 55 | 6 | 219 | 384 | 400 | 127 | 21 |
| **2f34646** | j | 300 | 52 | 250 | 427 | 502 | 108 | 21 |
| 2f34646 * | j | 300 | 47 | 246 | 424 | 487 | 109 | 22 |
| 2f34646 with 7+5 * | j | 90 | 48 | 229 | 396 | 454 | 99 | 20 |
| **2f34646** | j | 300 | 51 | 245 | 417 | **503** | 107 | 21 |

Set g had machines without AVX-512, and one generator that lost two thirds of its cores throughout. On set j, five generators were dropped after the run at 50,000 tx/s.
The last run was stopped in its first minute, unread, and started again without two more.

On set a the mean wait for a block's proposal was 72 ms instead of 36, because the block interval grows with the machines' load. So the CPU time of 9+6 had become latency.
Pacing now starts later, which turned part of it back into cores: the two required figures, 85 cores and a p50 of 220 ms, pull on one constant.

**Against 7+5, 9+6 costs 9 cores, about 17 ms of the median and about 40 ms of the worst p99.** That is one shorter run between the others. The busiest runtime's quorum takes
75 ms instead of 53. With 7+5, [the earlier code](merged-reference-runs.md) had 99 cores too, and a p50 of 210 ms at a steal of 35. It was not run on set j.

## The peak

50,000 tx/s with a moving fifth, and one site's hosts cut off for 20 s. Only the last row has the whole schedule; it and the one before have the preloaded state.

| Code | Set | Steal | p50 | Median p99 | Worst p99 | What set the worst p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 010b470 * | a | 26 | 416 | 1,300 | 6,560 | A handover during the cut |
| 80955d3 * | b | 28 | 347 | 3,670 | ∞ | The return: heights took up to 2 s |
| fe3de99 | c | 33 | 362 | 1,030 | 7,280 | The return: one withdrawal after another in the hot runtime |
| 2f83a61 * | d | 50 | 462 | 1,130 | ∞ | Takeovers of the busiest runtime |
| **2e59c8e** * | i | 60 | 434 | 1,050 | **2,050** | A handover of the busiest runtime just after the return |

**The wrong guess was that the cut is the hard part.** From 80955d3 on it cost the blocks 0.7 s at most. At the return, the 75 live validators' CPU time doubled, for
reports, handshakes and gossip. The ninth slowest of them sets the pace until the others have caught up, and machines that had lost three cores fell a second behind.
[The changes for the return](site-return.md) took the validators' catch-up from 11 s to under 6, and the heights above 330 ms from seven to three. Those are different sets.

In the last run, the p99 of all transactions over one second was 600 to 1,400 ms before the cut and for its first 14 s, and 1,200 to 3,400 in the 16 s around the return.

## Capacity

| Code | Set | Steal | Offered tx/s | Median p99 | Worst p99 |
| --- | --- | --- | --- | --- | --- |
| 010b470 * | a | 26 | 60,000; 80,000; 100,000 | 837 | ∞ in each step |
| 80955d3 * | b | 28 | The same | 536 | 6,620; 2,500; ∞ |
| 2f83a61 * | d | 53 | 40,000; 60,000; 80,000; 100,000 | 939 | 958; 1,070; ∞; ∞ |
| 2f3f72d, two runs * | f | 42–46 | 50,000 for 10 s; 76,000 | 650–731 | 803–808; ∞ |
| 2f34646 * | j | 46 | 50,000 for 120 s | 556 | ∞; 35 of 40 runtimes were within 1 s |
| 99aeaea, `claims` alone, 40 validators * | i | 24 | 35,000; 50,000; 62,000; 75,000, for 15 s each | | 1,200; 505; 933; ∞ |

The machines are not full: at 100,000 tx/s set b served 91,000, and its whole ramp took 4.7 of 8 cores. The busiest runtime fails first. Its nodes need 13 to 25 µs of wall
time for a transaction on a machine with idle cores, and 50 to 140 on a contended one, where each gets about 1.1 cores. Two things follow.

- **A margin quorum waits for the median machine.** Once a few primaries are late, all 25 hosts execute, and the round needs the fifteenth. At 16,000 tx/s the ninth had finished
  after 205 ms and the fifteenth after 461.
- **A starved proposer can keep its role under a backlog.** In the last run at 50,000 tx/s one took 75 µs against its voters' 13 to 26. A backlog raises the bar for a withdrawal to a factor of five,
  because the withdrawals of set c had each cost a second and gained nothing.

Alone, one runtime served 67,600 of 75,000 tx/s. Its proposer sent 244 MB/s over the whole ramp, since every called host gets each batch from it.

### The CPU share of a busy node

Each node has a session of its own, so Linux gives a busy node the same weight as each of its 14 neighbors. At 76,000 tx/s:

| Option | The busiest runtime's mean time to a quorum, by window or run | Without | Verdict |
| --- | --- | --- | --- |
| Nodes above 0.45 cores get a group nice value of −10, in alternate windows of 15 s (set e) | 139, 119, 128 | 289, 164, 207, 177 | Works: 20–28 µs for a transaction instead of 33–45. It needs a privilege, and lets a flooded runtime starve the machine. Not built |
| The other compute nodes get +6 instead, which needs no privilege (set g) | 398, 242, 205 | 217, 240, 230 | No gain, on a set with little steal |
| One session for all nodes, so that threads compete (set f, alternate runs) | 327, 362 | 321, 368 | No gain, and the median runtime's p99 rose from 650–731 to 908–1,010 |

The first touch of memory costs 11 to 13 µs for each 4 KiB on these machines, with or without huge pages, and again 15 s after it was freed. A page that the
hypervisor still holds costs 2 to 3. Growing heaps therefore show as `memmove` and `memclr`, which were 13% of the compute nodes' time.

## Where the time goes

The last reference run. Its median is 245 ms, against [a limit of about 125](merged-reference-runs.md#where-the-time-goes).

| Stage of the busiest runtime | Mean, ms | p99, ms | Limit, ms | In the last peak run: mean, p99 |
| --- | --- | --- | --- | --- |
| Admission to batch | 20 | 60 | 0 | 47, 272 |
| Batch to quorum | 75 | 188 | 33 | 178, 625 |
| Commitment to block | 135 | 247 | 78 | 235, 613 |
| Of a block: waiting for its proposal | 30 | 84 | 15 | 56, 171 |
| Of a block: both votes' quorums | 44 | | 30 | 60 |
| Of a block: signing and syncing the votes | 6 | 49 | 2 | 9, 74 |
| Block to answer | 6 | 36 | 1 | 16, 84 |

| Phase, median ms | Half | 90% | Last | Why the last are last |
| --- | --- | --- | --- | --- |
| Voters have executed a round, from its start | 23 | 40 | 56 | A slower machine; the one that lost most cores was last in 13% of the rounds |
| Validators have stored a block, from the first one | 7 | 22 | 226 | In 17%, one on a machine that paused. No quorum waits for it |
| Hosts have finalized a round, from its start | 205 | 496 | 667 | Lazy hosts, for which no client waits |

| A machine with 8 cores | Median | 90% | Highest |
| --- | --- | --- | --- |
| Cores computing, of which the nodes take 2.7 in the median | 3.2 | 3.8 | 4.0 |
| Cores lost to the hypervisor | 0.9 | 2.7 | 3.2 |
| Idle cores with disk I/O pending | 0.10 | 0.14 | 0.16 |
| Threads waiting for a core | 3.7 | 10.0 | 11.6 |
| Sent, and written, MB/s | 15, 21 | 19, 24 | 21, 25 |

In its worst windows, the worst runtime had its proposer on the machine that lost most cores. The two slowest transactions, of 2.0 and 1.4 s, met takeovers that involved the machine that paused.

## What stands in the way

- **Latency and cores at 20,000 tx/s.** Most CPU time is the fixed cost of 13 blocks and 500 rounds a second, and its profiles are flat. Fewer blocks would
  meet the 85 cores and raise the p50 further.
- **The peak and 100,000 tx/s.** The busiest runtime's proposer and its fifteenth host, on machines that lose up to half of their cores. Untried: a relay of batches, which relieves
  the proposer; choosing the successor by its measured pace instead of by rank; and keeping the pool across a change of the proposer, which now admits the backlog again.
  [A closer look at the timelines](busiest-runtime-in-a-peak.md) found other causes.
