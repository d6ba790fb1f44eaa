# Independent check of changes, mirrors, retention, messages and many clients

A model that wrote none of these features listed what their pages of the manual promise, and checked recorded traffic against that.
Each node, mirror and database had its own ext4 image. A power loss shut that file system down without a flush. The other faults were
SIGKILL, SIGTERM, SIGSTOP, and old and empty disks. Each network shared four cores of a busy machine, so no time here is a benchmark.

| Promise | Scenario | Result |
| --- | --- | --- |
| Clients and subscribers get right answers | 300 clients and 200 subscribers on 4 or 12 runtimes, with a reconnection and the audit | Three runs, 157,413 requests, none unknown, all correct |
| The same with 9+6 seats of 25 hosts | The [earlier harness](independent-checks-protocol-4-histories.md), with starved proposers | One run, 15,840 transactions, 131 power losses, correct |
| A message executes once and in order, with one true reply | `message-load` while all hosts of either runtime, or all nodes, lose power | 25,500 messages in each run, no violation |
| The same at a retirement | The destination is retired with a backlog while its hosts are down | 2,920 bills had a claim, and the 1,174 with `not_executed` had none |
| A stream and a mirror equal one round | Streams are killed, also within snapshots, and SQLite and PostgreSQL lose power. Samples of the mirror and of `export` are compared with the stream at their round | No difference, also for a scoped role and after an expired cursor |
| Receipts and changes survive the replacement of every host | Each sync is interrupted by power losses. Then each host streams from round 0 | Equal to the export |
| A short retention loses nothing, and no call executes twice | 4 s and 20 s, longer outages, and keyed counters through a gateway that is killed | All counters and rows are exact on every host |
| Erased data leaves the files | A search of all files, with decompression, for 1,500 to 2,400 values | With 20 s, no host had one after 60 s. A gateway kept two for 40 s more, which fits the listed time for its three calls without an outcome. See below for 4 s |
| 6afa18a upgrades, and its programs keep working | Rolling replacement, protocol 4, engine 4 and a first retention, with the released gateway and CLI | Two runs, 180 released commands, no failure |
| A scoped role learns only its rows | Eight roles, and grants and revocations during a stream | No other row, and each change of scopes ends the stream |

## Findings

- **A host's own history filled a small disk.** On 900 MB, the headroom of a tenth was less than a busy replica writes between two
  prunings. A host that had backfilled its share stopped twice with `no space left on device`. The headroom is now at least 512 MiB, and the same
  run then left over 300 MB free in its last samples. Disks that another program filled stopped all hosts, as documented, and lost nothing.
- **Erasure misses twice a retention of a few seconds.** With 2 or 4 s, healthy hosts reported delays of 8 to 9 s. The likely cause is that
  a reader keeps a rewritten state file, since seats hold recent rounds for up to 5 s. The manual now says so.
- **A gateway of 6afa18a erases nothing,** and the list of remaining copies lacked it.
- With a retention below an outage, calls that were in flight can end with an unknown outcome, because their receipts are pruned. The history
  check of a run with 2 s was therefore inconclusive, with 19 such calls and no violation.
- An earlier run with 15,000 clients had no audit and reported 293 violations. A trace of one `claims` runtime has exactly 293 audit lines, and
  removing the audit's records from a correct history gave one violation for each.

A gateway sends a call with a timed key without storing it. After a crash it is then in the position of a second gateway, which the runtime's row
already covers. In 44 kills and power losses of a gateway, each of 3,498 increments executed once; about half had timed keys.

Three failures were the check's own. It ignored `value_bytes`, took a pending peer for one in force, and shut a gateway's file system down before all its
threads had stopped, so that four calls got status 500 and did not execute.

Not checked: lying hosts, partitions outside the earlier harness, wrong clocks, WebAssembly, the TypeScript client, the gateway's stream of
changes, the archive store, and a cursor across a recovery of the ledger.
