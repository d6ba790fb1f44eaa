# Migrating the round log from Pebble to segments

## The problem

Release 6afa18a keeps each runtime's receipts in a Pebble database of up to 64 GiB. It lets them fill the disk until 1 GiB is
free. The first migration to segments (f1842b1) had these faults, found by reading it against that release:

- It deleted the database only after the whole copy, and stopped the node below 2 GiB of free space. The hosts with the most
  receipts could not upgrade at all.
- An interrupted copy started again.
- It ran before the node started, one runtime after the other, and logged one line.
- An offline backup read every round. If the state was lost, it also copied every round into memory.
- A log whose creation a crash had interrupted counted as damaged. 6afa18a opens it as an empty one.

It did copy every table. The fixture of 6afa18a now proves that: it holds a hash of each answer of 31 logs, one of which has a
record in every table.

## Options

| Option | Extra space | Verdict |
| --- | --- | --- |
| Copy all, then delete (f1842b1) | The size of the copy, 8.8 GB in the test below, and the reserve of 2 GiB | Replaced |
| Delete copied keys with range tombstones | Compactions rewrite the surviving files before any space returns | Not built |
| Never write to Pebble, and empty each file whose keys are all copied | One step | Not built. It needs a stored position, and Pebble's check for missing files must be off |
| Excise each copied range, with compactions off | One step | **Chosen.** An excision writes only to the MANIFEST, and the database stays consistent |
| Copy the newest rounds, serve, and move the rest in the background | One step | Not built. It would end the runtime's downtime on the node, but lookups, pruning and the backfill would all have to know a second store |

The migration stores no position. A step appends 32 MiB, syncs, and excises, so the database holds exactly what may still be missing. A
repeated record supersedes itself. The index of transaction IDs goes first, since the outcomes rebuild it. That frees 1.1 GB in the
test below, so from then on the migration has more free space than at its start.

One goroutine reads, one appends, and one syncs and excises. They took 34, 26 and 8 s of CPU in the first run below, so
the overlap saves about a third. More readers would gain little: `cp -r` needed 36 s for the same files.

A log above 128 MiB migrates beside the node's other runtimes. A smaller one migrates before the start, because a runtime without a
replica loses its readiness, and a restart alone must not withdraw that.

## Measurements

The round log code of 6afa18a wrote 570,000 rounds, each with 100 receipts and a proof of 6 KB: 11.7 GB in 5,841 tables. A program
called `roundlog.Open` on four cores of a busy 32-core machine, once for each row. The last three rows used an ext4 image on a loop device.

| Run | Time | CPU | Free space at the start, lowest, at the end |
| --- | --- | --- | --- |
| f1842b1, ample space | Not comparable: 356 s at a load average of up to 480 | 180 s | |
| Ample space, cold page cache | 49 s | 85 s | |
| Little space | 51 s | 78 s | 199, 188 and 2,971 MiB |
| Too little space | Refused in 26 ms, with both sizes in the message | | 99 MiB throughout |
| Little space, and 20 SIGKILLs after 0.1 to 6.1 s | 50 s until the kills, and 31 s for the rest | | 200 MiB at the start, 2,644 at the end |

After each completed run of the new code, all 57 million receipts and their proofs, 8,001 write logs and 500 proposals equalled the
generator's, and the index found each sampled transaction (28,500, and 2,850 after the kills). The process wrote 8,453 MiB for 8,423 MiB of
segments, and its memory peaked at 514 MiB. The kills left 340 MB of repeated records, which expire with their rounds. Opening the
log for an offline backup took 0.5 to 1.5 s, before and during the migration. By extrapolation, 64 GiB take five minutes.

Power losses are tested in memory only: at each write, with none, half and all of the unsynced data. Each image must complete its
migration, give an offline backup, and be readable by a salvage.

## What failed

**Pebble's excision can drop intact records.** The test that damages each file of a half-migrated log found a migration that
succeeded without round 34. To shorten a file, Pebble v2.1.7 seeks to the first key after the range. `determineRightTableBounds`
ignores the iterator's error, takes a damaged block for the end of the file, and drops all the rest. In the regression test, 24 of 34
rounds vanished. The migration now makes the same two seeks first, so it reports the damage and excises nothing. A read that fails only
when Pebble repeats it at once, from the cache, would still trigger the bug. Excising only at file boundaries would close that too,
but one sparse file from a backfill overlaps all others, and no space would be freed. The pruning of 6afa18a makes the same call.

**A wrong guess in a test.** Counting the calls of `GetDiskUsage` did not stop the migration at a known step, because Pebble
calls it too. The test's disk now fills with the size of the segments.

## What remains

- A migration reads every block, so it finds damage that 6afa18a might never have read. The salvage then copies the whole log again,
  and needs that much free space, as it does in 6afa18a.
- The runtime does not serve on this node during its migration.
