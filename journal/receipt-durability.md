# The syncs that a receipt waits for

## Problem

The fixes of 6afa18a made a compute node prove a round only once it is durable, and detect damage to the last synced record.
On top of the [segment log](round-log.md) they cost more than they had on Pebble. In the reference run, the time from a block to its
answers was 15 ms on average and 63 ms at the 99th percentile, against 1 and 6 ms without them. Fifteen nodes share each ext4 file
system there, so a sync that commits its journal waits for the writes of all of them.

| | Before | Commits the journal | Now |
| --- | --- | --- | --- |
| A vote | The segment, then `durable-ends` | For a batch of 32 KiB or more, and after each 256 KiB of smaller ones | One `fdatasync` |
| An answer | Two segments, each followed by `durable-ends`; beside them an `fsync` of the block's file | Three of the five | One `fdatasync` for the round; beside it one for the block, which starts when the block arrives |

## The hard part: one sync, and damage is still detected

A log cannot tell a damaged last record from a torn one by a checksum of the record. That is why a second, later sync stored the synced size.

| Option | Why not, or why |
| --- | --- |
| Write the size concurrently | A size that reaches the disk first makes a torn write look like damage |
| Let the size trail, and sync it in the background | Damage to the newest records passes for a torn write after a power loss. `TestDamageAfterAPowerLossIsNoticed` forbids that |
| Preallocate zeros, and take only a zero sector for a torn write | An erased sector still passes. The zeros double the bytes of each stream, and their extension commits the journal |
| Sync a round's data when it is certified, and then only the block, in one file for the node | It adds a sync for each round instead of saving one. Recovery, salvage and offline backups would need a file outside the runtime's directory |
| Keep the block's evidence in the round log | It must be readable before any log is open, and the procedure for giving up rounds moves its files |
| **A write-ahead log whose sectors each have a checksum** | A torn write leaves only valid sectors, so any invalid one is damage. The file has a fixed size, so truncation shows too |

Only the last was built. It assumes that a disk writes 512 bytes atomically. One that does not causes a false alarm and a salvage, and no loss.

Proposals and rounds share the log. The segments became plain buffered files that are synced in the background, so their aligned
layout and its zeros are gone. Two files alternate, which needs no wrap-around and lets a vote proceed during a sync of the segments.
The files have a fixed 4 MiB. Sizing them by the traffic would have written about 100 MB on each machine just when load begins,
and made a new committee's first votes slow. A request that does not fit syncs the segments, as every request did before.

The block's file keeps its format. Its `fsync` committed the journal for the modification time alone, on every node for every block.
It is now an `fdatasync` of a record that is padded to whole pages.

## Results

All on one ext4 file system in a virtual machine, on four cores. Other jobs wrote 200 to 600 MB/s to that disk, so only the counts are reliable.

`strace` of `maren bench --rate 1000 --duration 15s --runtimes 2`, with six compute nodes, in one run each:

| Syncs of | Before | Now |
| --- | --- | --- |
| `write-ahead-*` | | 2,730 |
| Segments | 4,029 | 185 |
| `durable-ends` | 3,995 | 59 |
| `highest-block-v1.*` | 1,600 `fsync` | 1,113 `fdatasync` |
| All files, with start and stop | 10,446 | 5,017 |

The second run had fewer blocks, and includes the voters' new syncs. `TestVoteAndAnswerEachNeedOneDataSyncOfPreallocatedSpace` keeps the count.

Eight logs in one process each took ten votes and ten answers a second for 12 s. One had 460 transactions in a round, and the others 30.
The versions alternated three times. This leaves out the block's file.

| | Vote, median ms | Vote, p99 ms | Answer, median ms | Answer, p99 ms | MB written by the process |
| --- | --- | --- | --- | --- | --- |
| Before | 1.0, 2.1, 1.3 | 12, 14, 22 | 1.6, 3.5, 2.2 | 14, 17, 23 | 109, 106, 108 |
| Now | 0.5, 2.0, 0.6 | 6, 31, 20 | 0.6, 2.1, 0.7 | 7, 32, 18 | 94, 94, 94 |

Eight alternating pairs of whole `maren bench` runs showed no difference beyond that noise: median latencies of 53 to 96 ms before, and 43 to
101 ms now. The gain at full size, and the bytes that a machine writes there, were not measured for this change alone.

The 311 ms from admission to batch at the 99th percentile remain unexplained. A model read the path, and found no lock of the round
machine or of admission that is held across I/O.

## Costs

- Each open runtime takes 8 MiB more disk space, and writes it at each start.
- A voter or an answering host writes each round twice. For a voter without clients that is new: about 300 bytes for each transaction, and the block.
- The busiest runtimes sync their segments about once a second, in the background.

## Promises that the speed work had weakened

**A lazy host lacked the newest receipts.** With a committee of 2+1 on four hosts, the members were killed right after a receipt. The
lazy host lacked that round in 6 of 6 runs. A stricter `/readyz` would not help, because it was right when the operator asked.
A committee of fewer than twelve members now pushes each certified round to all hosts, and the host had the round in 6 of 6 runs. Such hosts
still take their blocks in groups and merge their states. Pushing for every committee would give up much of the gain of
[lazy hosts](lazy-hosts.md). So twelve or more members that lose their disks within 500 ms can still take the last rounds with them.

**Only the answering host synced a round.** Each voter now does, as soon as it is finalized. No receipt waits for that.

**Blocks reach replicas through queues.** A model compared the feed with that of 6afa18a, and found three more cases:

| Case | Fix |
| --- | --- |
| The stored block waited for every queue, so a lazy runtime delayed the evidence of an eager one's rounds by 500 ms or more | Only a block after an interruption waits, since only that can belong to a second chain |
| A replica that was blocked in a delivery stayed ready, because the node still got blocks | It counts as stalled after 10 s |
| Only replicas started a check of the node's statement, so a node without an open replica kept asking for a seat | Each state of the feed starts one |

**A full disk deleted receipts.** Below 1 GiB, each runtime deleted a quarter of its receipts at each pruning, whatever had taken the space.
Marking the gap would have let a backfill fetch them again, but only if another host had them, and hosts with equal disks fill at the same time.
The deletion is removed, and so is the early pruning of batches, which an auditing node cannot skip. A node stops at a failed write and keeps its data.

**A commitment shared a frame with its outcomes.** They now have one each, for 48 bytes more in each round. The salvage reads either without the other.
Damage that spans both, as a lost sector of a small round does, still loses both.
