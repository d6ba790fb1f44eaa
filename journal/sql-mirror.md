# The SQL mirror

**Problem.** Members report in SQL. A copy built from events and reads was wrong: while it caught up, 634 of 999 rows had a later status
than their event. The stream of changes gives verified batches with a cursor. The mirror must turn those into a table that equals one
round at all times, at 50,000 rows a second and within 1 s at 4,600 tx/s.

All figures are from four cores of a machine whose load average was near 100. The devnet (three compute nodes), the load generator,
PostgreSQL 15 and all mirrors shared those cores.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Two mirrors, and a commit with an unknown outcome | Each transaction takes a write lock and compares the stored cursor. The loser reconnects and resumes | A lock for the process's lifetime needs a lease, and leaves the unknown commit to other code |
| The first snapshot | A staging table, renamed at the end | An empty `entries` would answer queries wrongly. Copying the rows writes each twice |
| A later snapshot | Its differences are merged in one transaction: 15 s in all for a million equal rows with history, in either database | A rename takes the user's indexes and grants with the old table. The history needs the differences anyway |
| The history | One row for each version, only inserted, and a table of the ranges without a gap | An end time in each version adds an update to each change, and still cannot say "unknown" |
| Values that SQL refuses | The nearest document in `value`, and the exact bytes beside it | Stopping lets any writer halt every mirror. NULL lets a provider hide a claim from a sum with one `\u0000` in its note |

The last case is ordinary: the standard trace put a NUL into 93 of 179,670 rows. The first comparison with `maren export` failed on exactly those,
because the script ignored `value_bytes`.

## Erasure in SQLite

`secure_delete` and a truncated write-ahead log are not enough. After 20,000 random writes and deletions of 3,000 keys, eight deleted keys or old values
were still in the file. The likely cause is that SQLite does not clear the unused part of a page that it rebuilds. `VACUUM` removes them,
and took 4.1 s for 422 MiB. So it runs after ten seconds for each MiB, which is 0.1% of the time, and at least daily. The time of the last one is in the database,
so restarts cannot postpone it. Clearing pages through `sqlite_dbpage` would avoid the pause, but means writing raw pages; it was not tried.

## Snapshots

Seconds for `--once` on 500,000 claims and their 500,000 index rows, 152 MB as JSON Lines, in three alternating runs:

| | Runs | The command's CPU time |
| --- | --- | --- |
| `maren export` | 8.5, 6.5, 8.5 | 2.4–2.9 |
| SQLite | 10.1, 10.2, 10.1 | 3.8–4.5 |
| SQLite with history | 12.5, 12.2, 11.6 | 6.2–7.2 |
| PostgreSQL | 10.0, 9.3, 8.4 | 2.3–2.7 |
| PostgreSQL with history | 11.0, 12.0, 12.0 | 2.3–3.0 |

Both tables equalled the export in the run that was compared. These runs precede the background checkpoint below.

The goal of 150,000 rows a second is missed, and the databases are not the main reason. `maren changes > /dev/null` took 8.3 s, of which the
hosts computed for 1.1 s and the client for 2.5 s. That fits the hosts' budget of 250 ms a second for an account, which charges estimated time. Drawing
pages from several hosts, or a lower estimate for the rows of large pages, is the next step. The history's copy of the first snapshot adds about 2 s after the last page.

## Lag

A reader sampled the age of `mirror_state.time` every 50 ms for 45 s, under one `claims` runtime at 4,600 tx/s. The 99th percentile in ms:

| Run | The load's own p99 | SQLite, inline checkpoints; with history | SQLite, background checkpoints; with history | PostgreSQL; with history |
| --- | --- | --- | --- | --- |
| 1 | 487 | 1,207; 2,559 | | 620; 666 |
| 2 | 520 | 453; 969 | 418; 633 | 384; 409 |
| 3 | 450 | 335; 534 | 309; 467 | 286; 322 |

In run 1, both SQLite mirrors stalled at the same moment, which points to the flushes of their checkpoints on the shared disk. A second connection now does most of each
checkpoint, and the mirror's own only truncates. Runs 2 and 3 had both builds side by side, and a quieter disk, so they show only part of the gain.
In them, all six tables equalled the export at the same round. In 60 s, a mirror used 3 s of CPU time with PostgreSQL, 6.5 s with SQLite, and 13 s with SQLite's history.

## What the drivers cost other commands

The binary grows from 88 to 100 MB. The drivers' packages initialize in about 0.5 ms. In 200 alternating runs of `maren version`, the median CPU time was
22.3 ms before and 21.2 ms after, and the resident memory 40 and 43 MiB. Nodes run no other code of them.

## Wrong guesses

- The stream's ID in a cursor does not tell two networks with one chain ID apart. The cursor's header hash does, as a fork.
- The first version recorded the runtime before it asked the network, so a mistyped name claimed the database.
