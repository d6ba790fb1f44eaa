# Ten years of history in an object store

## The problem

At 4,600 tx/s a runtime's history grows by 109 GB a day, or 400 TB in ten years. An archive host kept it on one disk, and stopped when that was full.

The bytes are not the only limit. Ten years are 3 million segments, 3.2 billion rounds and 1.45 trillion transaction IDs. The round log keeps a record for each
segment in one slice, which every read scans and every new segment copies; it rewrites an inventory of all segments at each seal; and its ID tables take 16 bytes of memory for
each 510 transactions, which would be 45 GB.

## Options

Only the chosen one was built. The others' figures are arithmetic.

| Option | After ten years | Verdict |
| --- | --- | --- |
| A file system over the bucket, under the unchanged log | 3 million summaries read at each start, and 45 GB of memory. A missing object is damage, which sets the whole log aside | No |
| A local stub for each moved segment | 3 million files, a 48 MB inventory written every 100 s, and a slice of over 500 MB copied under the lock that appends take | No: good for months |
| The ID index in the bucket too | No local growth, but 11,600 requests for an unknown ID | No |
| **A separate catalog of volumes of 256 segments, with a local index** | 11,600 manifests, 11.6 TB of local indexes, 405 MB of memory | Chosen |

A volume's index has the rows of a merged index, and the same code writes them. The first keys of its pages would take 23 GB of memory, so they are a second table in the
file. That costs a second page for each lookup, and leaves 45 MB.

## Decisions

**No internal caller can wait for the store.** Pruning runs in the loop that commits the state, and takes any error as fatal. `GetProof` and `GetData` therefore
do not see moved rounds; only `GetOutcomes` does, and `HasRound` answers from memory. Segments move only after their write logs are pruned.

**The catalog lies outside the log's directory.** One bad byte sets a log aside, and its salvage copies every round into a new one. That must not mean 400 TB.

**A key for each object, in its manifest.** Frames have only a CRC, which the store's operator could recompute, so the objects needed authentication anyway. AES-GCM in chunks gives
that and confidentiality in one pass. A single key in `keys/` would be easier to back up, but the manifests need a backup in any case, and a key for each object makes erasure
independent of the store: it works during an outage, and in a bucket with versions.

**Damage is only a flag in memory.** A wrong bucket makes every object look missing, so a verdict must destroy nothing. The flag hides the object's rounds from the backfill, which
then fetches them as it does any gap. The object and its key go only once another durable copy of every round exists.

**The refusal is `OVERLOADED`.** Most hosts have pruned what the archive holds, and a client takes a majority of `PRUNED` as final unless some host is overloaded.

**A partly expired object returns to the disk.** Deleting it whole would be early, and keeping it late, by up to 65,535 rounds: years on an idle runtime.

**A deletion needs a block of the last ten minutes.** A node with a new disk has no stored height, so an old state of the ledger could tell it that it is no archive.

## Measurements

All ran on three cores of a machine with a load average near 50, with SeaweedFS 4.18 on the same cores.

| Measurement | Local disk | Store |
| --- | --- | --- |
| A random receipt among 1.84 million, three runs (`BenchmarkS3`; the disk's runs came first) | 1.39, 0.94, 0.68 ms | 4.42, 4.08, 3.37 ms |
| A scan of their 4,000 rounds | 184, 145, 123 MB/s | 122, 119, 123 MB/s |
| `maren events` for 149,012 events, alternately from two hosts, with equal output | 1.45, 1.51 s | 1.40, 1.69 s |

The events are from a devnet with four hosts and 1,500 claims a second for 100 s. Its archive host was killed seven times, and the server was paused for 24 s. The check of all 187,651 requests found no
violation, and the p99 was 162 ms. After its disk was wiped and only the manifests were put back, the host served the same events again.

With the manifests of ten years (`BenchmarkTenYearArchive`), a start took 2.3 s, the heap was 405 MB, and an unknown ID took 245 ms with every page cached.

minio-go and its dependencies add 0.6 to 0.8 ms to the 14 to 19 ms that the packages of `maren version` took to initialize (`GODEBUG=inittrace=1`). A host without a store lists one missing
directory at a runtime's start, and has no goroutine or metric for it.

## What stands in the way

An ID says nothing about its time, so the lookup of an unknown one visits every volume, and 8 bytes for each transaction stay on the disk. Merging the volumes' indexes further would need
offsets of 64 bits and terabytes of rewriting. A receipt request with a hint of its round would avoid the scan.

A read of the store runs on the query's goroutine and holds its slot, as a read of the disk does. A store that answers just within its timeout therefore slows the other queries of that host. No chunk is
read ahead: at 30 ms for each request, one reader gets at most 8.7 MB/s, which is seven times the rate of 4,600 tx/s.

## Wrong guesses

- A successful `get` through a host was taken as proof that the host had applied the round. In the first end-to-end test two rounds then shared a segment, and it waited for a third object for ever. It now waits for the receipt.
- The first test of events assumed that `kv` emits some.
- One sync of the directory, after the manifest, seemed to cover the index's name too. A power loss before it can keep only the manifest, which the test of every failing step found in 11 of 60 runs. The index was then rebuilt, so nothing was lost; it now has a sync of its own.
