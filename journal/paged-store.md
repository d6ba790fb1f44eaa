# A store whose cost grows little with the state

## Problem

The store was 56% of all hosts' CPU time for a transaction, and short runs hid most of that. Over 300 s of `claims` at
46,000 tx/s, an executor's work rose from 22 to 80 µs and a follower's from 11 to 37. Each transaction inserts 0.58 rows at random
positions: 0.33 for `service/` and 0.25 for idempotency keys. Their pages left the cache and were rebuilt from about twenty Pebble records.
Page loads averaged 11 µs, compactions 9 and commits 5.

The aims were a follower below 10 µs, an executor that ends within 1.5 times its start, and 20 MB/s for a machine that applies
12,500 tx/s. Roots, proofs and chunks had to stay. **With timed keys a follower takes 8.8 µs,
and an executor ends at about 1.5 times its start. With permanent keys a follower misses its aim.** [The second pass](store-in-nodes.md) has those figures.

## Earlier prototypes

These ran on 12 shared cores. The new tries had no disk, proofs or rollback. Times are µs per transaction, on one core unless stated.

| Experiment | Before | After | Verdict |
| --- | --- | --- | --- |
| A trie in pointer-free arrays, changed in place, with undo records | 30.9 | 4.5 | A lower bound: all rows in memory |
| Within it, SHA-256 in 16 AVX-512 lanes | 6.6 | 4.7 | Taken |
| Idempotency rows ordered by time | 30.9 | 19.2 | Needs a new engine |
| An append-only log of twigs, without its compaction, against the in-place trie | 4.7–4.9 | 4.3–4.6 | A new root format and no prefix reads, for 10% |
| No executed IDs: the old store; the in-place trie | 30.9; 4.7 | 28.4; 3.5 | Little is left after a new store |
| Followers merge 5 s of logs | 30.9 | 21.2, but 52 at the end | Fails as the state grows |
| A cache of 4 GiB instead of 256 MiB, for an executor | 59 | 51 | Small |
| Huge pages for Go's heap, for a proposer | 53–55 | 51–61 | Fails |

## The design, and why it is not in place

I set out to page the in-place trie, and did not build that. These reasons are on paper:

- A random insert would write a page of several KiB, about 2 KB for each transaction. A machine has 1.6 KB for the state and the round log together.
- Abandoned rounds, attestations, paged reads and an hour's export would all read through undo records while a writer changes the pages.
- A torn page would need recovery from the round log, and erasure a second mechanism.

The store instead copies pages on write and appends them to a log. It keeps what made the prototype fast: wide nodes without
reference counts, overlapped cache misses, and hashing level by level in lanes. Versions stay immutable, so no reader can see an
unfinalized row, and no synced byte is ever overwritten. [docs/store.md](../docs/store.md#in-memory-and-on-disk) has the format.

| Choice | Reason |
| --- | --- |
| Inner pages are on the disk too | Opening reads 64 pages, and memory does not grow with the rows |
| Records hold no hashes of rows | They would double or triple the bytes. Rehashing a cold page costs about 2 µs in lanes |
| One cumulative delta for a page | A read needs at most two records. A chain would cost a read for each link |
| A parent holds its child's checksum | That also finds lost and misdirected writes |
| The oldest segments are cleaned first | Each reference names its subtree's oldest segment, so no index or count of live bytes exists. Erasure is the same pass. The price is that cold rows are rewritten too |
| Own assembly for the lanes | The 16 lanes of `minio/sha256-simd` are reached through a server goroutine and channels, which suits long streams. I did not measure it |

## Method

`bench/replay` records the write logs of 13.8 million transactions, in rounds of 2,048, and applies them on the real disk. It checks every root,
commits as a node does, and counts the whole process's CPU time. The machine's 32 cores had a load average of 25 to 120 from other work, and equal runs
differed by up to 20%. Each figure is one run. Pairs in the table of steps ran at the same time on neighboring cores.

## Steps

| Commit | Change | Before, µs | After | Load |
| --- | --- | --- | --- | --- |
| dcccaa8 | Pages in segment files | 50.2 | 21.0 | All rounds, 4 cores |
| 789f054 | A cold page keeps only its record; prefetching; a cache without maps. Not measured separately | 19.0 | 15.1 | First 7 million |
| 334a9d2 | Pending hashes by index, to avoid write barriers | 14.3 | 14.2 | The same. No gain, but it needs no scratch pages |
| 51234ce | Reuse of pages that no version reaches | 12.9 | 10.7 | First 4.2 million |
| | | 28.4 | 17.7 | Rounds of 20, first 1.45 million |
| aeecb2a | Reads announced in batches | 25–30 | 7 | One random read from the disk. Its wall time falls from 100 to 10 |

| Tried | µs | Against |
| --- | --- | --- |
| Without AVX-512 | 12.0 | 10.0 |
| A page loses its hashes at each flush unless it is written twice | 15.7 | 15.1 |
| That, and 16 rows in a page | 15.9 | 15.1 |
| That, and 16 entries in every page | 17.4 | 15.1 |
| `GOGC=400`, before pages were reused; 2.9 GB of memory instead of 1.3 | 10.0 | 12.1 |
| A random read through `io_uring`; through `RWF_NOWAIT` | 8.0–8.5; 6.5–6.7 | 7.0–7.4 |
| The same with direct I/O and `io_submit`, which forgoes the page cache | 3.5–3.8 | 7.0–7.4 |

The build tag `purego`, which also drops prefetching, gave 29 against 10.7 µs, on a core that tests shared. I did not repeat that run.

## Results

These are at 51234ce, for one transaction. The start is the first tenth of the trace, and the end its ninth. Format 1 is the Pebble-based store.

| Follower on one core | Start, µs | End | Mean | Written, bytes | Longest round, ms | Peak memory, GB | Files, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Format 1 | 11.9 | 59.6 | 44.6 | 961 | 1,690 | 1.8 | 2.1 |
| **Paged** | 8.1 | 19.1 | 15.9 | 594 | 216 | 1.4 | 3.9 |
| Five rounds merged (`--group 5`) | 5.8 | 16.7 | 13.2 | 583 | 671 | 1.6 | 3.8 |
| Idempotency rows in order (a switch that timed keys have replaced) | 5.9 | 10.7 | 9.5 | 264 | 158 | 1.3 | 3.6 |
| Both | 4.8 | 9.4 | 8.3 | 261 | 456 | 1.3 | 3.6 |

So a follower gets below 10 µs only with an engine whose keys cause no random writes. These runs read at most 146 bytes from the disk, and that count includes the readahead of their input.
An executor without signatures went from 26 to 42 µs on 2 cores, which is 1.6 times, and between 42 and 45 in the last half. Format 1 went from 35 to 101 on 4 cores.

A replica of the reference deployment has small rounds. Two hours at 500 tx/s on 0.16 GB, in rounds of 20 and with a commit each minute, cost
12.8 to 24.6 µs and 730 bytes on one core. Format 1 took 35.1 to 66.8 µs and 1,026 bytes on four. At 12,500 tx/s that is 9.1 MB/s
instead of 12.8, without the round log.

With 9 GB of rows, a memory cgroup of 1,500 MiB, `--cache-mib 128`, 4 cores and an empty page cache, 920,000 transactions gave:

| Keys | Store | Start, µs | End | Written, bytes | Read, bytes | Longest round, ms | Process, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Skewed | Format 1 | 40.8 | 52.0 | 528 | 1,969 | 132 | 1.3 |
| | Paged | 21.4 | 22.4 | 583 | 632 | 91 | 0.6 |
| Uniform | Format 1 | 266 | 309 | 1,571 | 34,276 | 539 | 1.5 |
| | Paged | 94 | 110 | 1,657 | 11,898 | 218 | 0.6 |

The files were 7.7 GB against 5.7, since nothing is compressed. That run was too short for cleaning to start. Migrating 0.5 GB took 6.8 s on one core.

### In running nodes

`maren bench --rate 4000 --runtimes 1 --application claims --duration 150s --compute-nodes 4 --committee 2+1 --reads-per-transaction 0.05`
ran with all processes on 4 cores, alternately. Every history was correct.

| Pair | Compute nodes' CPU, µs: format 1 | Paged | p99, ms: format 1 | Paged |
| --- | --- | --- | --- | --- |
| 1 | 319 | 279 | 181 | 311 |
| 2 | 317 | 301 | 257 | 346 |
| 3, with be454d5 and a quieter machine | 300 | 271 | 157 | 149 |

The p99 was worse in the first two pairs. be454d5 starts a flush's writeback every 512 KiB, in case votes had waited behind its one large sync.
I do not know whether that or the quieter machine made the difference. A node's live heap was about 440 MB against 330, and it collected 31 times against 19.

### Roofline

| Part of the follower's 15.9 µs | Measured | Estimated floor |
| --- | --- | --- |
| Hashing, of which the lanes take 1.2 | 3.2 | 1.5 |
| Reading cold pages from the page cache, and decoding them | 2.0 | 1.2 |
| Flushes, with cleaning | 1.8 | 0.6 |
| Allocation and garbage collection, a little of it inside the other parts | 3.0 | 0 |
| Routing, copying, cache and TLB misses, and the input | 5.9 | 2.0 |
| **In all** | **15.9** | **5.3** |

What stands in the way is memory: the pages that survive until a flush, and the cached ones, still go through the garbage collector.
Beyond memory, the uniform load reads 2.9 blocks for each transaction, which is 20 µs at least.

## What failed, and wrong guesses

- The first version removed no segment at all. A page's oldest segment is a lower bound that its parent passes on. Pages split off an inner page inherited a
  retired segment and passed it back, for ever. A new page now computes its own. I found it only because the files were as large as all writes.
- The versions above a flushed one keep its old references, and a busy node always has such versions. Without a table that forwards moved records, cleaning never frees a segment.
- I expected copying a page to cost little. Each allocated KB cost about 1 µs in the collector, and a transaction allocated 4.4 KB.
- I expected write barriers in the hash jobs to cost 1.5 µs. Removing them gained nothing measurable.
- `Close` left the segments that unreleased versions had pinned. A test of missing files found that.
- The fault `torn-log` tore only the state's unused Pebble log on a compute node, and failed when that was gone. It had been extended to the round log by the time I rebased.

Fourteen deliberate faults, such as a missing sync, no padding, no pins and reuse of reachable pages, each fail a test. The missing directory sync
for a new segment first passed, and got a test of its own.

## Changed tests

| Tests | Change |
| --- | --- |
| `TestBranchFillsTwoCacheLines` | Deleted with the structure that it measured |
| `TestApplyUsesMoreGoroutinesOnlyWhilePageLoadsAreSlow` | Replaced by `TestApplyAnnouncesReadsOnlyWhileTheyAreSlow` |
| `TestValueCacheKeepsTheNewestValuesWithinItsBound` | Replaced by `TestCacheKeepsInnerAndRecentPagesWithinItsBound`. Values above 1 KiB are no longer cached |
| `TestReadsOfOlderVersionsDoNotFillThePageCache` | Replaced by `TestReplacedPagesDoNotFillThePageCache`. A read of an older version may now cache its pages, within the bound |
| `TestOpenRejectsAlteredRecords` | Alters what the migration reads, which is the rows instead of the page records |
| The other tests in `store_test.go`, `requireExactRecords` and `closeStore` | Count handles, reads, files and live bytes instead of arena slots and Pebble records. Two are renamed |
| The property, crash, proof and concurrency tests | Use the new limits, and `RewriteFiles` instead of a compaction |
| Tests that damage or delete a state's files, in `store`, `backup`, `compute/state` and `e2e` | Name `head` and the segments instead of Pebble's files |

## Done

- The whole API of package `store`, used by compute nodes, validators, checkpoint sync and backups: forks, pinned versions, proofs, clones, restores and sorted imports.
- Migration of format 1, also of an incomplete restore, with a power loss at every step. `TestFilesOfTheReleaseOpenWhole` passes for all three releases.
- A differential test against format 1 (`internal/testing/pebblestore`), with power losses and torn blocks. It passed 3,000 histories.
- `Store.RewriteFiles`, which erases what older files hold.

## Remains

See [the second pass](store-in-nodes.md#remains).
