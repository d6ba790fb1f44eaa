# An agreed retention, and erasure by a deadline

Two problems had one cause: each node decided by itself what it kept. At 4,600 tx/s its limit of 64 GiB ended the seven days after
17 hours. And a deleted patient stayed on every host, since pruning counted in round time and cleaning depended on later writes.
[The manual](../docs/retention.md) has today's rules.

## The field

`retention_ms` was reserved with "0 means seven days". That would have started erasing in every upgraded runtime, on archive nodes too.
So 0 means none, and the commands write seven days into a new descriptor. The node settings could not be deleted, because an upgraded runtime
needs them until its vote; a new `node.toml` omits them.

The registered descriptor applies at once, not at the next seal: no verdict depends on it. The danger is an old one. A node starts from the
registry of its last start or of the genesis, and a validator can replay an old state. Either would bring back a lower retention and delete
years of history. So nothing is pruned before a proved state at or above the node's stored block.

A round's own time is its proposer's, and precedes its block by a whole outage if it was in flight. Pruning therefore searches by round time, which the
index has, and then steps back while a round's block is not yet expired.

## Sharing a disk

Fifteen nodes share a file system in the reference deployment, and know nothing of each other.

| Option | Verdict |
| --- | --- |
| A fixed size for each runtime | The released rule. Too small for the busy one, and the sum can still fill the disk |
| Each node cuts the whole shortage from its largest history | Fifteen nodes cut it fifteen times. Not built |
| Each cuts its proportion of the shortage | Safe, but all histories converge to the same duration, so a flood of one runtime shortens the others. Not built |
| A file with every node's sizes | Needs a common directory, and trust in stale entries. Not built |
| **A limit of eight times the spare space** | Chosen. It is the dynamic threshold of switches with a shared buffer. Every process computes the same limit from `statfs` |

`TestReplicasOnOneDiskCutOnlyTheLargestHistories` models 30 replicas that measure at the same moment, three of them at 2,048, 512 and 256 MiB a
tick. The fastest and the slowest of the three end within 10% of each other, the 27 small ones lose nothing, and under a tenth of the disk stays free. A later
[check on real disks](independent-checks-streams-and-messages.md) added the lower bound of the headroom.

The headroom was first 32 GiB. On a development machine with 28 of 252 GB free, that left under 3 GB for all history. The factor already keeps a
ninth of a large history free, so it became 4 GiB. Write logs were first kept for the whole retention too, until the changes moved into the receipts.

## The idle runtime

The newest round holds the erasing call, and recovery, syncs and backups need that round. Pruning it behind a state proof would have put every
idle runtime on the path for damaged logs. Instead the hosts request an empty round, as they already did for an unproved tip. That costs two rounds per
retention, and makes durability override the deadline without a further rule: no quorum, no new round, no deletion. A retired runtime keeps its last round.

## State files

A file's creation time bounds the deletions in it only on a host that is current. A lagging or restored one writes rows into new files that were
deleted long before. So each commit first lowers all file times to that of its first round, and stores them in the same `head`.

`maren bench --rate 2000 --duration 45s --runtimes 1 --application claims --compute-nodes 3 --committee 2+1 --epoch 1h --preload-records 80000`, seeds 1 to 3,
alternating, on three cores of a machine with a load average of 60 to 400. With 30 s, each host rewrites its whole state about every 22 s.

| `--retention` | p50, ms | p99, ms | Hosts' CPU for a transaction, µs |
| --- | --- | --- | --- |
| 0, the released rules | 70, 60, 102 | 162, 148, 197 | 377, 387, 329 |
| 168h | 67, 81, 80 | 166, 248, 172 | 426, 398, 289 |
| 30s | 79, 123, 65 | 179, 441, 157 | 416, 364, 423 |

The runs of one row differ by more than the rows do, so this cannot show a difference of 5%. An earlier run without a retention had a p99 of 27 s, at a
load average of 1,700. With seven days, a run of minutes rewrites nothing: the added work is one read of a proof for each commit, and a `statfs` or two every 15 s.

`maren fault-test --seed 7 --duration 100s --rate 300 --retention 20s --compute-nodes 5 --epoch 15s` checked 39,159 requests without a violation.

## The gateway and `submit`

`submit` is not running at the deadline.

| Option | Verdict |
| --- | --- |
| Erase at its next run | Needs an operator. Not built |
| Encrypt each record with a key from its line | Hides, but does not erase. Not built |
| Never store a result | A resumed file would fetch every earlier line again. Not built |
| **Erase when a file is finished, and fetch for a repetition** | Chosen. The gateway does the same twice per retention |

For 100,000 claims on three cores, the submission took 12.4 s, the erasure 3.0 s, and a repetition that fetched every outcome 12.1 s. On all three cores,
`BenchmarkEraseAllCalls` takes 16 to 25 µs a record instead of 41. Pebble no longer recycles the logs of these databases; what that costs an fsync was not measured.

## What the search found

`TestDeletedDataLeavesEveryFile` was run with each of four parts removed:

| Removed | The data stayed in |
| --- | --- |
| The rewriting of the state | `state/*.segment` |
| The empty round | `receipts-*` and `proposals-*` |
| The shorter interval for the write-ahead files | `write-ahead-*` |
| The deletion of Pebble's logs | The gateway's recycled `*.log`, after a flush and a full compaction |

With all of them and a retention of 4 s, the last copy was gone 6.1 to 8.2 s after the last deletion.

## Tombstones

An erased claim was first to get the status `erased`. Keeping its status needs no change to any method of version 2, and lets an open claim be paid once.
A hash of a subject's ID would confirm a guess, so `cohorts` keeps only a count.

A limit of 50 claims a call, and then of 10, still ran out of fuel in WebAssembly when each had the longest note in escapes, while the builtin
engine succeeded. The limit is now on the notes' bytes.

## What a second reading changed

A model that had not written the code read it against the previous release's manual.

**Changes halved an upgraded runtime's receipts,** because `receipt_retention_mib` counted them.

| Option | Verdict |
| --- | --- |
| Let every limit grow to the disk share | Ignores an operator's explicit size, and still loses receipts on a small disk. Not built |
| Keep changes only with the write logs until a vote | Needs a second path to serve and backfill them. Not built |
| **Record each segment's bytes of changes, and drop the oldest if the disk lacks room** | Chosen. Such a segment is written twice, and a backfill of it asks every host |

The size is S2's estimate for the changes alone. On generated rows of `claims` it was 1.5 to 3% above the compressed size, and took
0.13 to 0.15 µs a transaction in three runs. For 25 hosts at 20,000 tx/s that computes to 0.07 cores.

**The default of seven days overrode `archive = true`** in every new runtime, although no member had chosen it.

| Option | Verdict |
| --- | --- |
| The node's setting always wins | No vote could then end an archive. Not built |
| The proposal asks the hosts, and names the archives | Misses a genesis, a stopped host and a later one. Not built |
| **The descriptor marks its retention as a default** | Chosen. With default node settings erasure is unchanged, and any vote on the retention removes the mark |

A delisted host also deleted the copy of a runtime that had halted on it, since only the running process knew of the halt.
