# The paged store in running nodes

## Problem

[The paged store](paged-store.md) was measured in a replay. In nodes its p99 had been worse than format 1's in two of three pairs, and
the first full-size run spent 15% of the compute nodes' CPU time in it. Its migration also refused or blocked too much.

All local figures are from 4 cores of a machine whose load average was 25 to 230. Equal runs differed by up to 18%, so compared runs
were concurrent on neighboring cores, or alternated.

## Reading format 1 offline

An offline backup migrated the state into memory, and refused one above 1 GiB.

| Option | Verdict |
| --- | --- |
| Migrate into a temporary directory | Needs free space, whose lack is a usual reason for a backup |
| Keep format 1's trie in the product | 3,000 lines, and a second type of version in recovery and backup |
| Compute proofs from a stream of rows | A second prover, and no replay of the round log |
| **Migrate into memory, with stubs for pages of rows and large values** | Taken. A read rebuilds the record from Pebble |

On 3 GB of rows and 2 cores, the view opened in 24 s, kept 125 MB of records, and gave verified chunks in 63 s, with a peak of 852 MiB. The
migration took 23 s, and the chunks then 32 s. It estimated 3.9 GB from Pebble's table properties, and wrote 2.6 GB. The files of format 1 had 1.9 GB,
so their size would have been no safe estimate.

## What the replay had left out

Every host of a runtime with scopes keeps its versions for 5 s, and releases those of one second together. The store recycled the pages of only four of them, and
none for 5 s after a flush. `--keep-versions` now models that. It nearly doubles the cost of small rounds, from 11.7 to 22 µs, because each
copy goes to memory that no cache holds. At 46,000 tx/s it raised the peak memory from 1.2 to 2.3 GB, so those versions now have a bound of 512 MiB.

A follower with timed keys, rounds of 20 and 250 kept versions, in µs for a transaction:

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| Recycle the pages of every released version | 22.2, 21.2 | 21.4, 19.7 | Taken. I expected much more, but a pooled page is as cold as a new one |
| A page's entries, hashes and data in one object | 21.4, 19.7, 18.2 | 18.0, 18.9, 18.0 | Taken |
| Pages of rows of at most 2 KiB; 1 KiB | 21.4, 19.7; 18.2 | 21.0, 19.8; 22.5 | No gain |
| 16 entries in inner pages; in all pages | 18.4, 15.6 | 19.0, 16.2; 20.7, 18.3 | Worse |
| Huge pages for the heap, through `MADV_COLLAPSE` | 18.4, 15.6 | 18.5, 13.9 | The kernel takes back much of the 13 to 18% that the process saves |
| Format 1, against both changes | 18.0 | 30.6 | |

With rounds of 2,048, the two changes gained nothing measurable: 9.3 against 9.2 µs.

| Share of CPU time at full size, 20,000 tx/s | Before | After |
| --- | --- | --- |
| Compute nodes: applying write logs, and recycling | 13.0% | 11.7% |
| Of that, getting memory for pages | 2.4% | 1.1% |
| Compute nodes: `GetCachedValues`, now in lockstep | 1.9% | 1.5% |
| Validators: `Get`, which had read each row above 1 KiB from its file | 2.3% | 1.1% |
| Validators: `Apply`, and recycling | 1.7% | 2.6% |

Those runs differ in other changes too, and all compute nodes' time fell by a fifth.

## The p99

`maren bench --rate 4000 --runtimes 1 --application claims --duration 120s --compute-nodes 4 --committee 2+1 --reads-per-transaction 0.05`,
alternately, in builds that differ in little but the store. Every history was correct. The collector's figures are sums over the four compute nodes.

| Store | p99, ms | Compute nodes' CPU, µs | Collections | Marking, CPU s | Largest live heap, MB |
| --- | --- | --- | --- | --- | --- |
| Format 1 | 156, 138, 147 | 275, 264, 268 | 76, 79, 78 | 4.5, 4.1, 4.3 | 311, 326, 315 |
| Paged, before | 120 | 254 | 100 | 8.7 | 353 |
| Paged, now | 139, 148, 125 | 255, 259, 258 | 60, 62, 60 | 5.2, 6.3, 5.3 | 426, 420, 424 |

The worse p99 did not recur in these runs. An earlier pair of 150 s gave 2,990 ms for the first paged store and 187 for format 1: two windows of 10 s were slow
while compilers shared the cores, and I did not prove that cause. The segments' times show about 10 ms for each 4 MB of a flush, which holds no lock of a round during its I/O.
The one cost that I found above format 1's was twice the marking time, in phases of up to 250 ms on two threads. It is now 1.3 times. The live heap has grown, probably by the pools.

## 256 idle runtimes

One compute node with 256 runtimes and 2 tx/s in all had 307 MiB resident, 95 MB of heap and 2,069 descriptors, of which the states had 513. It wrote 0.25 MB/s with
its round logs, and used 0.1 cores. A validator's state took 1.3 MB after 717 blocks. I did not repeat this with format 1.

## Long replays

| µs for a transaction | First tenth | Last third | Mean | Written, bytes |
| --- | --- | --- | --- | --- |
| Follower, timed keys, 300 s at 46,000 tx/s | 4.5 | 8.3–10.1 | 8.8 | 257 |
| Follower, permanent keys, 150 s | 6.1 | 13.9–15.1 | 11.0 | 422 |
| Executor without signatures, timed keys, 300 s | 19.1 | 26.2–29.1 | 25.1 | 250 |
| The same before these changes, on a busier machine | 23.8 | 25.4–28.5 | | |
| Executor, permanent keys, 150 s, before these changes | 24.6 | 30.9–34.0 | | |

At 12,500 tx/s a machine's states thus write about 3 MB/s of its 22, so I did not compress records.

The follower's profile is flat: hashing takes about 25%, allocation and collection 17%, loading pages 11%, flushes 10%, prefetching 8% and copying 7%.
Recycling the cached pages could save a part of the 17%. It needs epochs for all readers of the cache, and I did not build it.

## Beyond memory

An executor with uniform keys ran on 2 GB of rows, with `--cache-mib 48`, rounds of 200 and 2 cores, as fast as it could. It had no memory cgroup. A script instead
dropped all but the newest 64 MiB of its segments from the page cache twice a second. The process took 220 MiB, and up to 453 during cleaning.

Announcing the misses of `GetCachedValues` lowered a transaction's CPU time from 188 to 153 µs, and its wall time from 183 to 137.

Over 4.1 million transactions the files rose from 1.7 to 3.9 GB. Cleaning then held them between 3.5 and 4.4 GB while the rows grew, for the last 3 million. The means were 205 µs of CPU time,
184 of wall time and 2,632 written bytes, against 1,450 before cleaning began. The longest round of each tenth was 0.15 to 3.4 s: at saturation, rounds wait once three
commits are queued, and a flush that cleans is up to five times as large. The 3.4 s came before any cleaning, while another replay on that disk stalled too.

A flush now announces the pages that it moves. In a test that leaves under a fifth of its reads unannounced, instead of nearly all. The longest round at the start
of cleaning stayed near 2.9 s, so this run shows no gain from it.

## A mistake

I deleted the wrapper for writing blob files as unused, without searching for other writers. A validator's archive is one, so a validator with a large
value in its log refused to start until that was reverted. Both the start and a failed write have tests now.

## Remains

1. [An independent check](independent-checks-paged-store.md) has since covered this code and its tests, and parts of items 3 and 4.
2. Nothing calls `RewriteFiles`.
3. Not measured: 50 GB, checkpoint sync, a real memory limit, and the latency of cleaning at a paced rate. The figures of format 1 in `docs/store.md` and
   `docs/checkpoint-sync.md` need new runs, and the memory in `docs/operations.md` is an estimate.
4. Hosts without a seat keep recent versions too. Fewer kept versions would save more than any change above, unless other processes empty the caches anyway.
5. Cleaning takes the oldest segments, so it rewrites cold rows, and its work comes in waves.
