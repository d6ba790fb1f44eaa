# Large states and long histories

## Problem

The paged store had not been measured cold and large. A new host fetched history at 36 MB/s, and the lookup of an unknown ID read every segment.

| Target | Result |
| --- | --- |
| p99 with a state six times the memory, within 1.5 times that of an empty runtime | Met with skewed keys. With uniform keys 1.3 to 1.45 in three runs on 7 cores. **Not met** on 4 shared cores (2.2 and 11), nor with reads of 125 MB/s (1.9) |
| A new host serves 50 GB within 90 s | **Not met on a disk:** 126 s on 8 cores. In memory it took 77 s, so the difference is that of writing to the disk |
| It is ready with 64 GiB of history within 5 min | About 4 min by extrapolation from CPU time, with four validators |
| Neither raises the writers' p99 | **Not met** while the new node, all sources and the validators share cores: it rises 1.2 to 1.9 times, and rose 1.6 to 2.8 times without the throttle. With 8 cores for the new node and 24 for the others, it went from 101 to 104 ms during the 50 GB, and to 129 in the worst 10 s |

Unless a section says otherwise, every figure is from 4 cores, or 8 for the sync, of a virtual machine whose load average was 30 to 1,000. Equal runs of the empty runtime gave a p99 of 110 to 171 ms.

## Cold reads

One host ran 12 GB of claims under a memory cgroup of 2 GiB, at 4,600 tx/s with uniform keys. A cold key needs two pages: the pages above the rows are a twentieth of the state, and fit no
cache at this ratio. Only the first was announced. One goroutine made all announcements, and up to 16 then waited for the second page.

| Change | Execution for a transaction, µs | The host's cores | p99, ms |
| --- | --- | --- | --- |
| Before, without cleaning, 100 s | 160 | 1.13 | 378 |
| Every level announced, misses divided among cores, and a cold write log applied in parts of 32 changes instead of 256; 80 s | 88 | 0.98 | 194 |
| The same while cleaning, with the heap limit; 160 s | 74 | 0.94 | 149 |
| Again on a new state, 400 s | | 1.14 | 1,943 |
| Again on that state, 110 s | | 1.17 | 245 |

I did not measure the three parts of the second row separately. The kernel's `readahead` is now the largest cost, a fifth of the host's time.

The 400 s had windows of 10 s from 114 to 2,438 ms. The slow ones fell into my own build with the race detector and others' work, but I did not prove that cause. Its history of 2.2 million
transactions was correct. An earlier run of 240 s, beside tests on the same cores, had a stall of 3 s, and failed 128,000 calls at its end, when the validators stalled too and the load average passed 500.

In that stall the process grew to 1.7 GiB, because the collector ignored the cgroup. It now has a soft limit of 70%. The peak since is 1.42 GiB.

Cleaning would start only after 20 minutes of this load, so the fixture writes three of four chunks twice. Such garbage is less scattered than real garbage.

Not built: prefetching at admission. It would take the reads, about half of the execution, off the proposer's critical path, and is the next step for one host. The other executors see a transaction first in the batch, so a committee would gain less.

### What makes a window slow

Three more runs, of 100, 200 and 100 s on 7 cores, sampled the host's scheduler, memory and disk counters. Their p99 was 163, 166 and 148 ms, against 115 on an empty runtime.
The last had a retention of 60 s, and rewrote files throughout. It did not finish a whole pass. The history of these and the next four runs, 2.7 million transactions, was correct.

| The host's threads that wait for a core, mean | Windows of 10 s | Their p99: least, median and most, ms |
| --- | --- | --- |
| Below 0.5 | 16 | 103, 113, 142 |
| 0.5 to 1 | 10 | 117, 137, 159 |
| Above 1 | 11 | 154, 172, 212 |

A window's p99 correlates with that wait at 0.92, and with the host's writes, which show the cleaning, at -0.16. The longest stage was mostly the wait for a block, which validators
lengthen on a busy machine. A vote took 15 ms against 4 on the empty runtime, and never over 109. The heap's goal stayed near or below 1.1 GiB, and the cgroup had almost no dirty pages.
So on this disk, cleaning, eviction and writeback were wrong guesses. The 1,943 ms did not recur, and their cause remains unproved. Prefetching at admission could gain at most those 11 ms, so it stays unbuilt.

### A slower disk

This disk hid one fault. A commit announced each retired segment whole, so the rounds' reads queued behind 64 MiB or more. It now reads 512 KiB and waits for them. Each figure
is one run of 45 or 50 s with the short retention, under a cgroup's limit on the host's reads.

| p99, ms | Whole segments | Steps of 512 KiB |
| --- | --- | --- |
| 200 MB/s | 158 | 125 |
| 125 MB/s | 572 | 224 |

## Checkpoint sync

| Finding in the profiles | Cost | Change |
| --- | --- | --- |
| All ranges wrote one file under the flush lock | 1.6 s for each GB on one core, so 80 s for 50 GB on any machine | A file for each range |
| A source hashed every page of a chunk | About a third of building it | Only the edges |
| Each chunk's hints walked the uncommitted pages several times | 18% of a source at 1,000 tx/s | A page remembers its estimate |
| The draft of a chunk grew in steps | 5% of the new node | Reserved once |

The new node's CPU time for 20 GB went from 142 to 131 and 117 s. The first three runs took 68, 84 and 77 s, because the sources had 4 saturated cores, so they show nothing about these changes.
With 5 cores for them, the new node's 3 were saturated. Hashing is a third of its time. I expected the AVX-512 lanes to halve that, but the source's profile showed them no faster than SHA-NI for these rows, so I left it.

### The writers' latency

Each row is one run of `bench/sync.sh` with 7.8 GB of state, about 1.4 GiB of history, five sources (six in the first) and 1,000 tx/s. Everything shared 7 cores, except where it says otherwise.
Unrelated processes used those too, 2 to 4 of them in the runs that counted it, so compare within a row. A backfill lasts only 2 to 8 s.

| Version | p99 before, during the sync and during the backfill, ms | Sync, s |
| --- | --- | --- |
| No throttle | 84, 231, 142; and 98, 239, 179 | 21, 19 |
| No throttle, with 3 cores for the sources, 2 for the new node and 2 for the rest | 101, 130, 104 | 32 |
| Sources throttled | 103, 170, 197 | 25 |
| The new node too | 128, 171, 126; and 89, 169, 129 | 25, 27 |
| The same on the separate cores | 95, 200, 133 | 81 |
| **Slots rounded up, with pauses for the fraction** (taken) | 176, 219, 146 | 35 |
| The same, to a disk | 150, 232, 197; and 170, 232, 221 | 63, 60 |
| No throttle, to a disk | 158, 250, 254 | 41 |
| Sources throttled from 65% idle time on; in memory and to a disk | 116, 228, 164; and 126, 202, 145 | 41, 35 |

Separate cores remove most of the rise, so it is contention for cores. Validators also lengthen their blocks below 45% idle time, which matters only if most of them share the busy machines.
The product's part was that nothing yielded: each source took a quarter of the cores, or a whole one of a smaller host, and the new node verified 32 chunks at once. `cpuload.Throttle` now pauses after each chunk or range.

- The sources' throttle gives the gain in the sync. The new node's shows one only in the backfill, and within the noise. It is meant for the node's other runtimes, which these runs do not load.
- Rounding 1.5 cores down to one slot gave the 81 s, together with unrelated load, to which I also ascribe that row's 200 ms. I did not repeat it.
- The earlier threshold showed no gain, so I dropped it. A throttled node keeps a quarter of its share, so that a sync ends on a full machine, and six such nodes still fill one.
- Threads with an idle scheduling class would yield exactly, but a starved one would hold up Go's collector and thus the rounds. I did not try them.
- The cost: the new node's own work counts as load, so on an idle machine it should settle near two thirds of the cores. That makes the 36 s for 50 GB about 55, and the 235 s for the history about 260. Measured later on an idle machine, the 50 GB took 77 s in memory, with 8.2 s of CPU time for each GB instead of 5.8, and 126 s on a disk, with 10.1.
- A destination on a disk, written through the page cache, took 63 to 65 s of CPU time against 51 to 59. The validators and sources were in memory, so the effect on other nodes' fsyncs is not measured.

## Backfill

The serial requests carry the rules for denials, placeholders and boundaries, so they stay. The ranges only run ahead of them, and give up wherever no host answers promptly.

- The old budget of 50 ms a second for an operator would bound three hosts at 50 MB/s. Ranges use the budget of the chunks instead.
- Ranking by (open requests + 1) times the time for a round let a host that answers just within the timeout hold up the window: 63 s instead of 28 in the simulation. The measured time already includes the queue, so the requests now weigh less.
- A source could omit a round's changes unnoticed. I first required them under any descriptor for which one round had had them, which left a hole at each older descriptor. They are now required by the state's time of engine 4.
- The workers compress, so the one goroutine that stores takes 2.3 s for each GiB.

| 8 GiB, with the new host and three sources in one process on 4 cores | Time | CPU time |
| --- | --- | --- |
| First version, at a load average above 150 | 165 s | 332 s |
| Outcomes decoded in place, and a smaller heap of the mock validators | 75 s | 279 s |

Of those 279 s the new host has 138, the sources 83, and the shared collector most of the rest. With its share of that, 64 GiB take 1,400 s, or 235 s on the 6 cores that verify. The storing goroutine needs 147 s, so two minutes are out of reach.
These rounds have no changes, which in a real history take about half of the bytes and less work. With 100 validators, 1.3 million blocks of 67 signatures add an estimated 1,300 s, or half of that with changes. Five minutes are then marginal.
In a real network, 572 MiB of large rows arrived in 2.1 s.

## Unknown transaction IDs

Seven days at 4,600 tx/s are 2.8 billion IDs in 2,900 segments.

| Option | Verdict |
| --- | --- |
| A filter for each segment in memory | 3.5 GB at 10 bits, and still 29 false reads |
| A time hint | Existing callers send only the ID |
| One table for all, as an LSM tree | Rewrites every ID many times, and needs its own deletion |
| **Immutable indexes of 16 and 256 segments** | Taken. At most 42 reads, two more writes of 8 bytes for an ID, and 90 MB of first keys |

`BenchmarkUnknownID` has that many segments, with a hundredth of the IDs. The charge is CPU time, so it omits the wait for the disk.

| A lookup, mean of five | Reads | Cached, ms | Uncached, ms | Charged, ms |
| --- | --- | --- | --- | --- |
| Segments only | 2,900 | 49 | 392 | 44 |
| With indexes | 20 | 0.9 | 3.0 | 1.0 |

A merge of 256 full segments, 2 GB of rows, has not been run. Those of 16 ran during the backfills above.

## 500 GB on paper

| Quantity | From | At 500 GB of claims |
| --- | --- | --- |
| Disk | 12 GB of rows take 9.9 GB, and up to twice that with garbage | 410 to 830 GB in up to 13,000 files, and the history |
| Memory | None grows with the rows. The third level of pages is about a 400th of the state | With `cache_mib = 4096` a cold key still needs two pages, and with the default three |
| Uniform load at 4,600 tx/s | 80 MB/s read, 18 MB/s written. Cleaning follows the writes, not the size | The same: 20,000 reads a second, or 30,000 with the default cache, and 1.5 TB written a day |
| A commit's `head` | About 75 bytes for a file | 1 MB about every 10 s |
| Erasure | Each file is rewritten once for each retention | 410 GB in 21 hours, 5 MB/s |
| Sync | 5.8 s of CPU time for a GB, more with rows below 300 bytes | At least 6 min on 8 cores, 7 at 10 Gbit/s and 67 at 1 Gbit/s. Its 8,000 heads add about 9 GB of writes |
| Write logs for that hour | About 6 GB | Within the sixteenth of the state that hosts keep |
| Migration from format 1 | 8 s for a GB | 67 min unready |
| State quota | Rows may reach about 330 GB by default | Needs a vote |

The disk's random reads and the link set the limit. Above about 300 GB the files exceed a quarter of 20,000 descriptors, so some reads also open their file.
