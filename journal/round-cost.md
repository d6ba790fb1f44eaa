# The fixed cost of a round

## Problem

With 9+6 seats, the compute nodes took 78 cores in the reference run, and most of that does not grow with the load. About 500 small
rounds a second each reach 25 hosts. The aim was half of that fixed CPU time and half of the written bytes, with no added latency for a receipt
and no weaker promise. **Both were missed.** No single cost is large: a process runs briefly on cold caches, so each step takes two to three times
as long as in a benchmark.

## What a round costs

`bench/round_cost.sh` runs one `claims` runtime on 25 hosts with four validators, at 250 tx/s and about 24 rounds a second. These are a host's means for
one round, in one run on four cores of a busy machine. CPU times of equal runs differed by up to a quarter, so they resolve no gain below that.

| Role | Hosts | CPU time, µs | Context switches | Read calls | Write calls | KB written | Syncs, by design |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Executor, with the proposer | 9 | 4,240 | 52 | 19 | 16 | 24 | Two, and one for each block |
| Backup that is not called | 6 | 2,310 | 30 | 13 | 5 | 12 | One for each block |
| Lazy host | 10 | 550 | 8 | 1.3 | 1.8 | 6 | One for each group of blocks |

The floor of this protocol is 50 messages for a round: 8 proposals, 8 votes, the leader's vote and the commitment to 14 members each, and 6 copies of the data.
Each eager node also gets every block twice. By the profile, a message costs about 200 µs on both ends together, of which the system calls and wake-ups are half.

## Changes

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| The next committee is lazy until 2 s before the epoch's end. It is known for an hour, or half of a devnet's epoch | Eager hosts meanwhile | 21 | 15 |
| | Context switches of all hosts for a round, in two alternating runs | 858, 863 | 734, 809 |
| | Their CPU time, ms | 66, 69 | 58, 71 |
| [A hedge of attested reads that fed itself](scoped-reads.md#a-hedge-that-fed-itself) | Samples in attestations* | 1,786 | 742 |
| [Tables and fused additions](signature-batches.md#tables-for-frequent-keys) for signatures, with the fewer attestations | Samples in verification* | 3,441 | 1,599 |
| A message's elements are counted without reflection | Samples in counting* | 239 | 128 |
| A broadcast is encoded once | Samples in the senders* | 362 | 388: no gain shown |
| Peer streams end after 15 to 30 s without a message, and their goroutines exist only meanwhile | Goroutines of 25 hosts with one runtime | 9,750–9,940 | 8,640–8,950 |
| A voter's records reach the segments in pieces of 256 KiB | Segment writes for a voter's round | 3 | None, apart from those pieces and the syncs |
| A block is encoded once for a round, without reflection | Not measured by itself. Encoding had taken about 1% of the profile | | |
| The highest block's file keeps the validators' keys on their own page | KiB for a block of 100 validators, in a test | 12 | Under 8.4 |

\* Of 21,837 and then 17,643 samples of 72 compute nodes in two reference runs, which other changes also separate. The second had more blocks and
rounds a second, and its compute nodes took 69 cores. The last three changes came after it.

The hedge had also kept the reserve seats of every `claims` runtime eager: in a run's timelines, one host of such a runtime was lazy, against nine of the others.

Ending idle streams replaces the plan to share them between runtimes. A receiver then holds streams only from the seats that write to it, and
runtimes still cannot block each other. That was not run with 256 runtimes on 32 peers.

## Where the bytes go

`strace` of eleven compute nodes for 16 s, with two runtimes, 1,000 tx/s and four validators:

| Files | KB/s | Syncs a second |
| --- | --- | --- |
| `write-ahead-*` | 2,390 | 180 |
| `writes-*` | 1,990 | 7 |
| `receipts-*` | 1,550 | 7 |
| `proposals-*` | 710 | 2 |
| `highest-block-*` | 350 | 86 |
| `state`, which had committed little so far | 300 | 1 |

On a file system of their own, 25 such nodes caused 36 commits of its journal a second, or about a tenth of the device's bytes. With 100 validators,
copies of blocks and the padding of syncs are about 0.35 MB/s on a machine for each block a second, by computation. So the block interval moves the bytes more than anything here.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| Huge pages for the heap, by `MADV_COLLAPSE` on half of the nodes within one run | 1% less CPU time, within the noise |
| Profile-guided optimization with the reference run's profile | No gain in two pairs of runs on an overloaded machine. A build takes 5.7 minutes of CPU time |
| Zstandard for the segments | Frames are 7 to 16% smaller, for four to six times the time of S2. Huffman coding after S2 saves 2 to 7% |
| `sync_file_range` on all segments before their `fdatasync`, so that they share one commit of the journal | 27 commits a second instead of 36, in one run each. That is about 1% of a machine's bytes, for a second call that must handle write errors |
| Keeping the heap's goal at its recent peak, against the scavenger | Not built: the reference run's profile has no sample in the scavenger |
| Writing a round once | Not built. A synced append commits the journal, which writes about 70 KB, and preallocated zeros are the second copy. A voter could omit the round's data from the write-ahead log, but a start would then have to execute batches |
| A voter's round shares the sync of its next vote | Not built: it would stay unsynced for a block period |
| The leader's vote goes only to the collector | Not built. Heartbeats would replace it, and a wrong vote would be exposed later |
| Lazy backups | Not built. About four are idle in the reference run, so it would save about 6%, but a call would wait for a catch-up |

## A site's return

At 50,000 tx/s, a site that had been cut off for 20 s was saturated for 8 s after its return. Reading the missed rounds took 0.9% of the other nodes'
profile. On the returning nodes, replays took 27%, decoding and checking round data 9%, and the TLS handshakes that they began 6%. A host made 7 to 30 requests
in that time, where three to seven would cover its gap. It asks members of its own region first, which lack the same rounds. [A later change](site-return.md) asks another region.
