# One sync for each vote

## Problem

At full size a validator spent 16 ms of each block signing (p99 132 ms), against 5 ms (44 ms) in 042c8e2 and a limit of 2 ms.
A vote waited for three syncs in a row: Pebble's write-ahead log, [its checksum file](bug-storage-5.md) and
[`signing-position`](bug-K5.md). The last two exist because a damaged last record looks like a torn write.

Fifteen nodes share each ext4 file system. Pebble allocates a new log with `fallocate`, so each sync of it converts an unwritten
extent and waits for a commit of the file system's journal. Even with a recycled log, each rotation cost a rename and six syncs,
three of them of the directory.

## What a vote needs

Safety needs the position and the lock. A restart of all validators without an operator needs more: the previous block, the
proposed block, and the quorum of prevotes behind a lock. A validator that is locked on a block which nobody holds, or without
the prevotes that justify the lock, refuses every later prevote. The one sync must therefore carry the archive's log.

## Options

Only the chosen one was built.

| Option | Syncs for a block, and on its path | Fault |
| --- | --- | --- |
| One high-water mark for each store, synced after the log | 4, 4 | Still two in a row |
| A self-sufficient signing record, synced in parallel with the log | 4, 2 pairs | A plain power loss can keep the record and lose the log. That equals a sent vote and a damaged log, so the record must be obeyed, and all validators can end up locked without the prevotes |
| That record also holds the unsynced prevotes, and the log is synced early | 4, 2 and any late sync of the log | It becomes a second log, and the only copy of the last vote. Damage to it again looks like a torn write |
| A zeroed log, where only a zero sector counts as torn | 2, 2 | An erased sector and a power loss allow a second signature. Every byte is written twice |
| **A preallocated log with a checksum in every sector** | 2, 2 | Chosen. It requires atomic sectors of 512 bytes |

The ambiguity comes from appending to space whose content is unknown. If every sector is valid before a write, a torn write leaves
only valid sectors: old ones and new ones. Anything else is damage, which is reported without a second sync.

## Design

`walfile` keeps all logs of the archive in one file, in extents of 256 KiB. Each sector names its log and its index, so a new log
needs no metadata: no rename, no directory sync and no allocation. Pebble sees the file as its `WALDir`. Each sync pads to 4 KiB,
so no write reads from the disk or touches a physical sector with synced data. The header holds the file's size, which reveals a
truncation. `synced-newest-wal` names a log that cannot exist. That reveals a deleted file, and makes 6afa18a refuse the archive
instead of ignoring its log. The two earlier releases refuse it because `wal_dir` has changed.

`markfile` uses the same sectors for a single record.

Two things differed from 6afa18a, until [the log got a mirror](independent-checks-merged-storage.md#the-validators-log):

- A disk that tears a sector internally turns a power loss into reported damage. 6afa18a accepted any bytes after the synced prefix.
- A log that returns exactly to an earlier content is an old disk, not damage. `signing-position` reveals it, and is synced in the
  background. It misses the case only if the power also fails, and only for the votes of the last 250 ms. Such a disk has lost a synced write.

The checksum files stay for each `MANIFEST`, which no vote waits for, and whose two syncs one mark would not reduce. They also stay
for the gateway and `submit`, whose directories earlier releases may still open. `signing-position` keeps its released format.

## Measurements

All are from one shared 32-core virtual machine, on 4 of its cores, while other builds and tests ran. Counts are reliable and times are noisy.

Calls of one of four validators in 15 s of `bench/consensus`, from `strace`:

| | Before | After |
| --- | --- | --- |
| Votes | 526 | 433 |
| Syncs on the path of their blocks | 1,620 | 446 |
| Of those, for each rotation of the log | 6 | 1 |
| Background syncs of `signing-position` | 0 | 60 |

No other sync is on a block's path. Flushes of the archive and the state run in the background, and `reported-block-v1` was never written.

The root file system there has no journal, so the following runs used ext4 on a loop device. Four validators alone, in 18 s:

| | Merge of the fixes | 042c8e2 | After |
| --- | --- | --- | --- |
| Votes | 2,381 | 2,929 | 3,264 |
| Commits of the journal | 1,391 | 1,164 | 78 |
| Cache flushes of the device | 6,187 | 3,353 | 3,340 |
| Mean of `sign` for each vote, ms | 5.8 | 4.2 | 1.6 |

With 11 more threads that append and sync, in three alternating runs:

| | Merge of the fixes | 042c8e2 | After |
| --- | --- | --- | --- |
| Mean of `sign`, ms | 4.7, 5.9, 6.4 | 11.3, 3.4, 4.6 | 2.7, 2.0, 3.0 |
| Votes above 8 ms | 8%, 22%, 22% | 41%, 8%, 16% | 5%, 3%, 6% |
| p99 of a commitment, ms | 74, 189, 128 | 653, 88, 122 | 93, 66, 97 |

An earlier series gave means of 22.4, 5.3 and 9.6 ms before, and 1.5, 5.1 and 17.6 ms after. Its last two runs had stalls of about a second.

Each change by itself, in a script that writes 24 KiB beside the same 11 threads. Mean and p99 in ms, of two runs:

| | Three syncs | One sync |
| --- | --- | --- |
| Append | 4.1, 14; 4.8, 21 | 2.4, 9; 2.9, 12 |
| Overwrite | 2.5, 9; 3.1, 15 | 1.1, 4; 1.3, 6 |

The unsynced write of `signing-position` takes 0.06 ms there.

## What went wrong

- **The file grew for 20 s, to 16 or 32 MiB.** Pebble flushes its first small memtables together, and then keeps three obsolete logs for
  reuse for ever. The last doubling made one vote write 16 MiB. Recycling is now off, and the file grows by at most 1 MiB at a time. It had its final 5 MiB within 8 s.
  The tables above predate this fix.
- **`written_kb_per_block` of the benchmark rose from 80 to 290.** The kernel charges a process for each large folio that it dirties. A
  write of 24 KiB was charged 272 KiB, while the device wrote 24 KiB. The real cost is 3.6% for headers and about 2 KiB for each sync.

## Not done

- An earlier start of the sync. The record must hold the vote, which depends on the verdict or on the quorum. Writing the
  previous block back early would add requests, and save only its transfer time.
- The rest of the merge's cost. The profiles of both trees show the same functions, and the CPU time for a block is equal within the
  noise (12.5 to 16 ms, against 14 to 23 ms in 042c8e2). That is with four validators, not 100.

## Tests

`comet/durability_test.go` cuts the power before each write and sync of eight votes, with none, some and all of the unsynced data.
Each image must start without an operator, hold every write that preceded a vote, and refuse second signatures and prevotes against the
lock. With one file deleted, truncated or flipped, it must do the same or report damage. Each sector of the last vote is also flipped, erased
and cut off. `walfile` tears writes by sector. Five mutations each failed two or more tests: no check of the sectors, no sync, no record of the
file, no sync before the header, and no position.

## One sync again, and fewer bytes

[The mirror](independent-checks-merged-storage.md#the-validators-log) made each vote wait for two syncs, and doubled a log that was mostly repetition:
the block in CometBFT's log and in its block store, the commit twice, and three validator sets.

| Option for the syncs | Verdict |
| --- | --- |
| Both copies in one write | One dropped request loses both |
| `sync_file_range` on the mirror, then one `fdatasync` | It needs one device and a file system that overwrites in place. No test can model it |
| **Two writes to one file, 512 KiB apart, and one `fdatasync`** | Chosen. A damaged sector, a torn one and a dropped write still cost nothing |

What two files covered beyond that is a fault of a whole file. A deleted log, or one that is truncated into its first copy, is now reported instead of
repaired, as in 6afa18a. If the whole file returns to its previous content, or the disk ignores one flush, and the power also fails within 250 ms,
nothing local reveals it. That is the known issue of lost writes in both copies, which one fault of the file now reaches.

| Option for the bytes | Verdict |
| --- | --- |
| References from CometBFT's log to its block store, and validator sets by hash | Three stored formats and as many assumptions about CometBFT |
| Compress each record | The repetitions are between records |
| **One Zstandard stream for each log, flushed at each sync** | Chosen. It takes 3% of a validator's CPU time in a local profile |

In the simulation of [a validator's cost](validator-cost.md), both copies together took 310 KB for each block before, and 130 KB after. The tables
that Pebble flushes add about 60 KB by calculation, and are unchanged. The syncs of a block fell from four to two.

The one file was [reverted](independent-checks-protocol-4-rules.md#one-file-for-both-copies), since it weakened what 6afa18a detects. The compression stays.
