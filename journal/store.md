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
