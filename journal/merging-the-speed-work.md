# Merging the speed work into the fixes

## Problem

6afa18a had every fix and a worst p99 of about 2 s. [042c8e2](refused-speed-work.md) had 432 to 703 ms and none of the fixes. Reverting 7dcfbda starts their
three-way merge, which conflicts in 116 files, half of them in the compute node that 042c8e2 had rebuilt.

## Options

| Option | Verdict |
| --- | --- |
| Port the speed work in slices that each pass CI | Not tried. Its separate commits are lost, and the store, the quorum and the recovery all wait for the new layout |
| Port the fixes onto 042c8e2 | Not tried. They are 237 commits, and the release's formats would be the part at risk |
| **Commit a trial merge that passes the tests, then repair it by mechanism** | Chosen, as f1842b1. Nobody had reviewed it, so each mechanism got an author for its repair and a separate reader, all of them models |

## What the trial merge had wrong

Passing tests was weak evidence. The merge had loosened three tests, dropped ten, and removed a known issue that still held.

| Part | Repair | Then found by its reader |
| --- | --- | --- |
| A validator's vote took three fsyncs in a row | [One preallocated log](vote-durability.md) | [A dropped write allowed a second signature](independent-checks-merged-storage.md), so the log has a mirror |
| A receipt waited for four syncs, and lazy hosts lost the newest receipts | [A write-ahead log, and pushes in small committees](receipt-durability.md) | Four regressions of readiness, gaps and damage |
| The migration of the round log needed its size in free space | [Steps of 32 MiB](round-log-migration.md) | |
| A faulty proposer at a handover cost 2 s | [Seven waits removed](faulty-proposer-at-a-handover.md) | See [the check of the round rules](independent-checks-merged-rounds.md) |
| Dropped tests | [Restored](tests-after-the-merge.md), which showed two more regressions | |

The state quota of 042c8e2 stays out, because it changed the hashes of engine 2. [The reference runs](merged-reference-runs.md) have the result.

## What the trial merge measured

These runs preceded the repairs. They lasted 40 to 60 s with epochs of 20 s, on one set of 40 machines whose median lost 0.4 to 1.1 cores to its hypervisor.
One of four generators paused, so the latencies are for the 30 runtimes of the others.

| 20,000 tx/s | 6afa18a | 042c8e2 | Trial merge |
| --- | --- | --- | --- |
| Worst p99, ms | 1,795, 1,839, 2,448 | 703, 452, 432, 455 | 1,424, 1,470, 719 |
| Median runtime's p50, ms | 350, 324, 342 | 217, 208, 207, 216 | 258, 270, 262 |
| Cores of validators, and of compute nodes | 55, 95 | 37, 50 | 37, 53 |
| Threads waiting for a core | 460 | 90 | 128 |
| Signing a block's votes: mean and p99, ms | 11, 86 | 5, 44 | 16, 132 |
| Block to answer: mean and p99, ms | 15, 57 | 1, 6 | 15, 63 |

| Harder cases, one run each: p50 and worst p99, ms | 6afa18a | 042c8e2 | Trial merge |
| --- | --- | --- | --- |
| 40,000 tx/s | 6% refused or unknown | 236, 592 | 314, 2,040 |
| A step from 10,000 to 50,000 tx/s with a moving hot runtime | 376, 1,451 | 203, 1,171 | |
| The same, with a site cut off for 20 s | | | 379, 2,128 |
| 160 runtimes | | 348, 2,141 | |
| 200 validators | | 275, 1,308 | |
| 70 ms between sites | | | 407, 1,045 |

6afa18a waited for cores on half idle machines, because 15 processes wake for each block. The trial merge waited for disks.

## Left over

A validator's log (`storage/walfile`) and a round log's (`roundlog/write_ahead_file.go`) were written side by side. They share
the format of a sector, but each has its own recovery. The checksum files of Pebble's manifests remain too, off the path of a receipt.
