# The store

## Problem

Every host of a runtime applies every round, so the store's cost is paid 25 times per transaction. It
must give a root that depends only on the rows, prove ranges, fork cheaply for unfinalized rounds, and
hold 50 GB.

## Options

Throwaway prototypes on shared 8-core machines gave these figures for 1 GB, with 300-byte / 4 KiB rows.

| Store | Restore, MB/s | Writes/s |
| --- | --- | --- |
| Oasis MKVS v26.1 | 15–16 / 70–95 | 3,800 / 4,100 |
| IAVL v1.2.9 | 52–57 / 140–220 | 5,300 / 6,900 |
| Flat rows in Pebble under a Patricia trie that is mostly not stored | 690–791 / 884–1,072 | 87,000 / 65,000 |

The first two store every tree node, so a write costs a path of records. The third stores rows in key
order, one record for each page of about 22 rows, and no branch; it was chosen. A prolly tree was
rejected on paper, because chosen keys make its pages unbounded. Leaf hashes packed per page cost four
times the disk writes, and BLAKE3 was half as fast as hardware SHA-256 on small inputs.
[docs/store.md](../docs/store.md#measurements) has the finished store's figures.

## Bugs that the property tests found

Both appeared in only some runs, and both left a store that did not open again.

- Pebble v2.1.7 creates a manifest and the marker that names it with no directory sync between them.
  A power loss can keep the marker alone. All databases now go through a file system wrapper that syncs
  the directory before a marker is created.
- Deleting one prefix could merge or split pages under a second prefix of the same write log. Their
  records were written after the second prefix's range deletion, and survived it. My first fix stopped
  only the merge; 1,500 cases instead of 100 then found the split, which needs a changed page size.
  Removing a branch now also removes the pages that the same log created in it.

The `invariants` build tag makes every `Apply` check the nodes that it creates. It is off by default
because it hashes each changed page in full.

## Cost per transaction

With 1 million rows, and one overwrite, one random insert and one executed ID per transaction, a profile
on a loaded machine showed 127 µs: page loads 24%, compactions and flushes 25%, commits 13%, hashing 7%.
No setting stood out from the noise, since two runs of the defaults gave 133 and 143 µs:

| Setting | µs | Setting | µs |
| --- | --- | --- | --- |
| Values separated from 128 bytes | 151 | Level 0 compacted at 8 sublevels | 126 |
| 256 KiB index blocks | 141 | 16 rows per page | 139 |
| 32 MiB memtables | 137 | 16 KiB blocks | 123 |
| 128 MiB block cache instead of 32 | 121 | | |

Reading Pebble's source found more than tuning did. It subtracts memtables from the block cache, so the
eight databases of four runtimes could leave a 256 MiB cache no room for blocks; the cache is now sized
for them. It also makes one system call for each 4 KiB block that it writes, which the wrapper now buffers.

In profiles of twelve compute nodes of a many-machine run, `Apply`, `Commit`, `Get`, flushes and
compactions took about 22% of the CPU time, and branch hashing 1.2%. I had guessed that the store would
dominate there.

## Large states

`Apply` at first used another goroutine only for 128 writes on both sides of a branch, which suits pages
in memory. At 50 GB with 16 GiB of memory it waited for one disk read after another: a round of 80 writes
took 13.6 ms against 4.1 ms at 5 GB, and a cold store took only 8,230 writes/s while using 1.1 cores.
While page loads are slow, the threshold is now 4 writes. In a later run, which also had the larger
tables described below, the round took 5.3 ms and a cold store took 12,500 writes/s.

With 4 KiB rows the store first wrote only 2.6 to 3.2 times as fast as IAVL. Tables of 8 to 64 MiB
instead of 2 MiB and up, a batch allocated at its final size, and committing one round while the next is
applied, as a node does, gave 6.2 to 6.7 times. These three were not measured separately, and the first
run shared its disk with another.

## Reads of a state that exceeds the memory

The target was a read at 50 GB, with 16 GiB of memory, within twice its cost at 5 GB. Through the client
its latency meets that, at 1.1 to 1.6 times. In the store it misses, at 3.7 to 6.1 times, and none of the options below
changed that, so the layout stayed.

### Roofline

A proof in a cached state takes 43 µs. The node's heap leaves about 14 GB of page cache, so with any layout
72% of uniform reads need the disk. A random read of 4 to 20 KiB took 62 to 95 µs on a virtual machine's
disk, whatever its size.

| For a uniform key | Disk reads | Latency | Ratio to 5 GB |
| --- | --- | --- | --- |
| Floor of any layout | 0.72 | 88–111 µs | 2.0–2.6 |
| Floor of this one, with all of about 9 GB of leaf records cached | 0.9 | 99–129 µs | 2.3–3.0 |
| Measured | 1.1–1.3 | 225 µs | 5.2 |

So at best the floor equals the target, and the store can hardly meet it except by making the cached case slower. The reads above 0.9 are
probably leaf blocks, which the kernel evicts for values that are read once. A miss also costs CPU time: 271
against 112 µs per proof with 32 in flight, and `pread` is 39% of a profile. The last level's filters are
never read. The block cache duplicates at most 2% of the page cache.

### Options

These ran on 5 or 18 GB, with the memory limit and block cache scaled down alike. The machine's speed varied
threefold within minutes, so only counts compare. Each is per uniform read.

| Option | Disk reads | KB | Why not |
| --- | --- | --- | --- |
| **16 KiB blocks in the last level** | 1.30 | 22 | Kept |
| 8 KiB blocks | 1.44 | 13 | More pages span two blocks |
| 4 KiB blocks | 1.31 | 9 | See below |
| 4 KiB for values, 16 KiB for leaf records | 1.00 | 8 | Pebble sets the size per level, so compactions undo it |
| Values of up to 512 bytes in the leaf records | 1.15 | 19 | A new format, in which a write also loads its neighbours' values. The files are 14% smaller |
| Read a missed leaf block twice, to mark it active | 1.26 | 21 | No gain to speak of |
| Prefetch 64 KiB around a missed leaf block | 1.33 | 25 | No gain |
| `RWF_DONTCACHE` for three in four value reads | 1.05 | 19 | Needs a very recent kernel, and a state that fits needs four times the misses to become cached |
| The same for all reads | 1.26 | 21 | No gain to speak of |

Loading the value and the page concurrently changed the median by −30 to +74 µs in four pairs of runs.
Sixteen concurrent queries per session instead of four gave 7,800 to 12,000 reads/s against 8,400 to 12,500.

I nearly adopted 4 KiB blocks. At 50 GB on a contended host they gave 24,300 proofs/s against 17,700. Next
to each other on a quiet one they gave 27,800 against 30,600, and medians of 258 against 225 µs: the gain had
been the host's noise. They halve the bytes and not the reads, take 3.5–4.2 CPU seconds instead of 1.7–2.8 to
prove 0.6 GB of chunks, and gave a 50 GB sync of 111 s against 101 and 108 s. They would suit only a disk that
is limited by bytes per second.

Not measured: 4 KiB rows, and a 50 GB state whose upper levels have filled over hours.

## An hour of writes

Two runs at 12,500 writes/s from 12 GB both kept the rate. With `L0CompactionThreshold` 4, in a
build with cgo, the mean debt per ten minutes was 0.06, 0.13, 0.09, 0.10, 0.15 and 0.13 GB. With today's
threshold of 12 it is [higher](../docs/store.md#sustained-writes), since the estimate counts all of
level 0. The longest run at 50 GB was 18 minutes, with the old threshold and at most 0.16 GB.
