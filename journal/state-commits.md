# Commits from the trie

## Problem

The trie, commits and compactions took 25 to 59% of a follower's CPU time, and each transaction is applied on 25
hosts. Hashing was about a tenth of the store's time. The rest was bookkeeping:

- Each round recorded its changes in an overlay, and a commit concatenated and sorted the overlays.
- Pages and values were found by hash in four maps under locks. Nearly every lookup missed the CPU cache.
- Each record was copied into a batch, a memtable and a table. On virtual machines, the first touch of a memtable's
  pages was costly too: inserting took 6% of a compute node's time.
- An overlay kept every page that it had created, so commits could not be rare.

A full queue also blocked the round machine's lock.

## Steps

The write logs of 500,000 `claims` transactions from the load generator, in rounds of 100, five rounds at a time, on a
loaded machine. The figures are for one transaction, with compactions and garbage collection.

| Store | CPU, µs | Allocated, KB | Written, bytes |
| --- | --- | --- | --- |
| Overlays, a commit every 2 s, logs decoded in place and merged without a sort | 26.4, 27.6 | 5.8 | 520 |
| **Reference-counted pages, and one table for every 44 MB of write logs** | 11.9–14.2 in four runs | 2.1 | 108 |

The second row ends before its first compaction, which took 4.4 µs in the first. Like for like, the gain is about 40%.
Its changes depend on each other, and were not measured separately. By the profiles, commits with their flushes
fell from 7 to 1.7 µs, and `Apply` from 11.5 to 8.3.

A page now has an ID and a reference count, like a branch, and holds its new values. A commit walks the branches that
no commit has visited, which yields the changed rows in key order, and writes them into one table that Pebble ingests. Only
deletions are still listed for each round. Since every new record overrides them, their order no longer matters, and the
special case for pages under a deleted prefix is gone. The records on the disk are unchanged.

Larger memtables for busy runtimes, which a prototype had tried for 11% of the store's time, became unnecessary: a
compute node fills none, except when most bytes are in values for blob files. Validators still commit batches.

## Roofline

A transaction writes 2.3 rows. Their hashes and those of their branches take 2.3 µs, and encoding their records 0.8. The other 9 µs
are mostly cache misses on the way to a page, and copying it. Updating a follower's pages in place would avoid the
copies, but a host of a runtime with read scopes keeps each round readable for 5 s.

## What failed

- I first bounded memory by one counter of all uncommitted pages. Those 5 s of recent rounds would have counted too,
  although no commit frees them, and a busy runtime would have committed after every round. Each version now has its own count.
- Sharing a page's keys with its predecessor when only values change saved 3% of the allocated bytes. Together with huge pages
  for small tries it gave 12.6 to 12.8 µs against 11.9 to 13.5. Both were reverted.
- Separate tables for executed IDs would let their deletion drop whole files. It was rejected on paper: each such table
  overlaps the previous one, so level 0 would get a sublevel for each, and every page load seeks in all of them.

## 50 GB of claims

At 10 GB and uniform keys, with three nodes and the generator on one 8-core machine, the p99 was 5.8 s. Reads that
missed the caches took 61% of an executor's time. Two other costs surprised me:

- Indexing a chunk of branches took 8%. Go checks a pointer to an array for nil by loading its first byte, which I take
  for a second cache miss at each step. Chunks are now slices.
- The garbage collector lets the heap grow to twice its live size, and so reserved a second trie: 2.2 GB at 50 GB. Branches
  beyond the first 32 MiB now lie outside the heap, in huge pages.

Neither was measured by itself, and that run was not repeated. The later results, in `docs/store.md` of 9b33e809, are
1.05 to 1.11 times an empty runtime's p99 with skewed keys, and 1.34 to 1.37 with uniform keys once the files are cached. The
first, cold run took 12 times. Those runs were meant to have 8 GiB for each node, but the directory that I took for a
cgroup was an ordinary one, and the script joined it without an error. It now fails instead. With 25 GB on machines
that really had 8 GiB, the ratios were 0.92 and 1.41, the latter without the first minute and still rising. The case of 50 GB
with 8 GiB and hours of compactions remains unmeasured.

I started the empty runtime of that last comparison without opening balances, so its 32,125 settlements failed, and
wrote less than those of the large one.
