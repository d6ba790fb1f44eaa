# The stream of changes

## Problem

A mirror built from events was wrong: events lack amounts, and while a consumer caught up, 634 of 999 reads returned a later row than their event.
`export` has no cursor, and needs two hosts to pin its round, each page within 10 s. Engine 4 already had a separate hash of the application's writes, but
no request served them, write logs lasted for 128 MiB, and a backfill fetched none. A machine already wrote 21 MB/s against a required 20.

## Where the changes are kept

| Option | Written bytes | Verdict |
| --- | --- | --- |
| A new stream of segments | The application's writes twice, and one more file to sync | Rejected. It also needs its own pruning, gaps, salvage and backfill |
| Keep whole write logs for the retention | None more | Rejected. The engine's rows are 39% of them after compression, and a backfill would need a second kind of gap |
| Move the application's writes into the record of the receipts | Slightly fewer | Chosen. Retention, erasure, backfill and salvage follow from those of receipts |

The `writes` stream keeps the remainder, which is itself a valid write log with the same engine hash. `GetData` joins the parts. The price is that a cold
read of a receipt decompresses the round's writes too; that was not measured.

The same 100 rounds of `claims.submit` were hashed and appended by the commit before and by e352a76e, alternately. Each figure is the least CPU time of 30 repetitions.

| Transactions in a round | Before: ns; bytes for each | After: ns; bytes for each |
| --- | --- | --- |
| 10 | 2,677, 2,459, 2,388; 299 | 2,412, 2,582, 2,104; 292 |
| 250 | 697, 735, 720; 152 | 753, 707, 707; 144 |

The bytes fall because events and rows repeat each other's IDs in one compressed frame. The second hash of the engine's part is within the noise.
A host spends about 200 µs on a transaction of the reference run.

`maren bench --rate 1500 --duration 20s --compute-nodes 3 --committee 2+1` with three seeds, on four cores of a machine that other jobs overloaded:

| | Before | After |
| --- | --- | --- |
| Worst p99, ms | 248, 250, 175 | 255, 244, 105 |
| Compute nodes, µs for a transaction | 392, 364, 451 | 430, 373, 497 |
| Validators, whose code did not change | 170, 149, 249 | 183, 147, 304 |
| Receipts and write logs of one host, MB | 9.56, 9.59, 11.09 | 9.52, 9.50, 12.31 |
| Of that, kept for the retention | 4.1, 4.1, 5.1 | 7.4, 7.4, 9.6 |

These CPU times cannot resolve 5%: the validators' moved as much. The third pair probably had more rounds afterwards, as its latency and its validators' time suggest.
**The history is 1.8 times as large**, and 2.3 times for `claims`: 256 instead of 113 bytes for a transaction. No run at full size compared the two commits.

## The snapshot

| Option | Verdict |
| --- | --- |
| Pin one round, as `export` does | A pin ends 10 s after a page, exists on two hosts only, and holds replaced pages. A kill or a slow database starts it again |
| Read pages at any rounds, and replay from the first one | Pages can be parallel. But a row goes back in time during the replay, which falsifies a history of versions, and the first round must outlast the snapshot |
| Each answer has the changes up to the host's newest round, and then that round's next rows | Chosen. The consumer always has the first rows of one round. Hosts keep nothing, and one proof covers the answer |

It is sequential, with one round trip for 2 MiB. With 1.3 million rows and 4,600 tx/s on the same four cores, two snapshots took 5.2 and 7.5 s. A third
was not read for 25 s, spanned 260 rounds, and equalled an export of its last round. No run had a delay between the client and the host.

## What a lying host could still do

- **Send a bad part of a large round.** A round's writes reach 10 MB and a message 4 MB. With the flat hash, a client would learn of the lie only after the last
  part, and not who told it. Engine 4 now hashes chunks of 1 MiB, so each answer is checked alone, and the usual failover applies.
- **Answer truly, but with one round or one row at a time.** A page is therefore either full by a rule that the client checks, or fresh and, in a snapshot,
  with 1 MiB of rows. That is why a page of rows may have 2 MiB: the largest row must fit after any shorter page. An honest host with a gap then has no valid long
  page, so the client falls back to single rounds.
- **Omit the changes from a backfill.** A header does not show its engine version. The first rule required changes once a round of the same descriptor had some, so the first
  host to answer could omit those of every earlier descriptor. The row of the timed keys' window already has the time of the first round under engine 4, and now decides.
  Rounds of exactly that millisecond after an upgrade or an import are not covered, since an earlier round may share it.

## Scoped streams

Seats evaluate the same request, so the client has one state machine. Writes ascend by key, so a round's cached index needs no roles: a reader bisects for its ranges.

| Question | Options | Choice |
| --- | --- | --- |
| Which rows | Filter a scan of everything; derive key ranges from the roles | Ranges. A filtered scan costs the whole state, and its continuation key would be another's |
| Rows that a role reads by value | Send a deletion for every hidden write; send hashed keys; record earlier readers in the round; omit them | Omitted, as a known issue. The first two show or confirm others' keys. The third is right, but makes execution evaluate scopes for every write |
| Roles change | Continue; fail | Fail. The cursor has a hash of the ranges, because a table would lack a new range's rows |

## Budgets

A first version had an allowance of its own for each node. It was deleted when all queries got one. A snapshot's row was first charged 2 µs and its bytes, like a read's. That gave
exactly the budget's rate, 132,000 rows/s, while the hosts spent 1.0 to 1.5 s for the million rows that cost 2.4 s of budget. At 1 µs it is 279,000 rows/s.
The state was in the page cache. Changes reach 459,000 rows/s, also at the budget. The attested stream cost three hosts 2.3 s for that snapshot, and 3.3 s for the changes.

## Failures and wrong guesses

- The migration from format 3 wrote whole write logs past the split, so their rounds were unreadable. Only tests have engine 4 in that format, but two of them failed, and both paths now share one function.
- `write_log_retention_mib` then counted only the engine's part, so a host without batches kept every write log of large values, and peers replayed instead of
  syncing. Two end-to-end tests failed in four of six runs each, after one had passed its first. The limit now counts the receipts of the same rounds, which a replay downloads too.
- The first runs for the lag gave p99s of 0.4 to 2.7 s. The machine's load average was above 270, and receipts took longer still. docs/changes.md has the later three.
- Four mutations each failed a test: no filter of changes during a snapshot, no key ranges, no time of engine 4, and no check of a page's last round.
