# An independent check of the paged store

A model that had written none of [the paged store](paged-store.md) read all of it, `hashlanes` and `compute/state`, and tested what the reading
suggested. It had 45 minutes and 4 cores of a machine whose load average was 45 to 135.

## Finds

| Find | Effect | Test, which failed before the fix |
| --- | --- | --- |
| `Close` forgot all views, so that its flush could remove pinned segments. Each later `Release` then took every page that its version had replaced for unreachable | Two forks returned one page to the pools twice. The pools serve the whole process, so **another runtime's state lost its rows under an unchanged root** | `TestForksThatAreReleasedAfterCloseRecycleTheirParentsPageOnce` |
| The same, for a `Release` during `Close` | The last flush read a recycled page and panicked. A page that was already reused could have been written with a valid checksum | `TestReleaseDuringCloseLeavesTheCommittedPagesIntact` |
| Only the copy of a migration turned `ENOSPC` into `ErrLowDiskSpace` | A full disk at the marker stopped the whole compute node, instead of postponing one runtime | `TestFullDiskAtEveryStepOfAMigrationPostponesIt` |
| Backpressure was all or nothing | Rounds stopped for seconds; see below | `TestSaturatedDiskSlowsRoundsInsteadOfStoppingThem` |
| Hosts without a seat kept recent rounds | Memory and cache misses. I did not measure the gain, which is small where most hosts have a seat | `TestOnlySeatsKeepRecentRounds` |

The first two need a version that is released during or after `Close`, which the API allows. I showed them in the store and not in a running node.
The views now stay listed, and only their pins end. The existing concurrent test missed them: it had one store, and nothing checked the files after its `Close`.
`TestStoresThatShareMemoryAndDescriptorsCloseWithoutHarmingEachOther` has three, and fails at once without the fix. Under the `invariants` tag a
recycled page is now poisoned, and a second recycling panics.

Two small changes have no test: `GetCachedValues` returned a cached value with spare capacity, and the lanes use AVX-512VL without having checked for it.

## What held

- No caller can hold pooled memory: every read copies a key or value out of a recyclable page. So I checked the store's read paths, and not each caller.
- With the race detector and poisoning, the two concurrent tests passed 11 times, and the differential, fork and restore tests 30 histories each.
- A full disk, for one operation or for good, at every step of flushes, cleaning and a restore, followed by a restart or a power loss. The migration's
  source was the format 1 of `pebblestore`; I did not interrupt the migration of the releases' own files.
- A segment replaced with another one, of the same store or of another, gives the right rows or damage.
- By reading only: a peer's chunk is verified before the store sees it, and a subtree is linked whole only if neither edge of the chunk lies in it. Only the engine
  deletes prefixes. The `bug-storage` fixes of 6afa18a concern the round log and the backfill, except that of a damaged `MANIFEST`, for which `head` has its checksum.

## The stall

A commit frees its part of the queue only when it ends. At saturation the rounds fill the rest at full speed, and then wait for the remainder of the commit.
Cleaning is not the cause, but makes that commit up to five times as long.

A temporary test put the real queue and store on a disk throttled to 10 MB/s, with commits at 24 MiB of pages, and applied rounds of 200 uniform overwrites for 50 s.
The variants ran at the same time. Only the small state reached cleaning.

| Backlog, in commits | 0.1 GB, longest wait | Rounds | 0.9 GB, longest wait | Rounds |
| --- | --- | --- | --- | --- |
| Stop at 3 | 5.2, 5.4 s | 26,580, 23,984 | 3.4 s | 2,292 |
| Slow from 2, stop at 3 | 0.34, 0.32 s | 18,106, 14,534 | 0.19 s | 2,223 |
| **Slow from 3, stop at 4** | 0.12, 0.13 s | 36,105, 32,386 | 0.30 s | 2,384 |

I expected the second variant to cost nothing. It lost a third of the rounds on the small state, probably because its commits are smaller, and a page that is written twice within one is free. The
same effect would explain the third variant's gain there. That one delays no round that did not wait before, and costs one more commit's memory at saturation.

After a time t, t / (t + 2 s) of the last commit's room is available. That needs no estimate of the disk's speed. It bounds no wait absolutely: a round that takes a share d of
the room waits about d (t + 2 s)² / 2 s, and never beyond the commit's end. Cleaning in flushes of its own was rejected on paper, since each would rewrite the inner pages again.

I did not reproduce the p99 of 2,990 ms beside compilers. A validator's or a compute node's flush holds no lock of a round, and that load was far from three queued commits
unless the disk had stalled. One of three checkpoint syncs here had a p99 of 1,412 ms, with ten nodes on 4 shared cores, and I did not find its cause either.

## The deepest keys

4,608 rows that branch off one key of 512 bytes give a path of about 150 pages, which hold all those rows. With 64 such paths of 1 KiB values, the default cache and one run:

| CPU time for the deepest key, ms | Read | Proof | Write | Heap after one write to each path, MB |
| --- | --- | --- | --- | --- |
| Format 1 | 0.6 | 4.9 | 10.9 | 113 |
| Paged | 2.5 | 11.2 | 4.7 | 477 |

Nothing fails, and the memory is at most the account's own rows, but one round can pin them all. Storing such values externally would leave the keys, a fifth of those
bytes. This stays a known issue.

## The changed tests

Each replacement in [the list](paged-store.md#changed-tests) checks its promise as strictly as the released test, with three exceptions:

| Released test | Gap | Now |
| --- | --- | --- |
| `TestOpenRejectsAlteredRecords` | It covered only the migration. Nothing tested that a later format of `head` is refused, and not taken for damage | `TestOpenRejectsAnAlteredHeadAndChangesNoFile` |
| `TestDeletingEveryRowLeavesOnlyMetadata` | It relies on `RewriteFiles`, which no node calls | `TestIdleFlushesFreeTheSpaceOfDeletedRows` |
| `TestValueCacheKeepsTheNewestValuesWithinItsBound` | It named the exact survivors, which second-chance eviction cannot. The bound is checked more often than before | Accepted |

## Figures

[docs/store.md](../docs/store.md#measurements) has the new ones. The restore's ratio to IAVL was 4.4 to 4.9 on 4 cores, where format 1 had 6.8 to 9.2 on 8 and with 1 GB.
I did not run both formats under equal conditions. Reads through a node first seemed to cost 70 to 80 µs instead of the documented 40 to 50, but 6afa18a took as long in alternating runs.
