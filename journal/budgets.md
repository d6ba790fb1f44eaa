# Budgets by operator and account

Limits counted nodes, streams or addresses, and authenticated callers had none. A host without a seat took receipts
from 0.3 s to a timeout with invalid commitments on 4,000 streams. One account pinned every paged round, and one address
blocked a relay. [limits.md](../docs/limits.md#budgets) has the result.

## What to count

| Option | Verdict |
| --- | --- |
| Messages or requests | A lookup of a missing receipt costs about 1,800 seeks after a week, and a point read one |
| Measured time | Go has no CPU time for a goroutine. Elapsed time includes waiting for a core, so a busy machine would throttle honest peers and get busier |
| **An estimate from bytes, elements, signatures, rows and seeks** | Chosen. It is deterministic, so tests can assert it. The unit costs are rough; a profile showed stored rounds and large pages to be underestimated, and both were doubled |

Most costs are known only afterwards, so buckets go into debt. That alone would let 4,000 streams pass the same check
at once, so each operator also has one or two running tasks. That bounds its share of the queue for the replica's lock.

## Decisions

- **Peers are delayed, clients refused.** A delayed stream overflows its sender's queue, and nothing more is decoded.
- **Only what no honest node sends has a penalty.** The round protocol also rejects honest messages from another view of
  the ledger. Penalizing those would throttle a proposer for its follower's lag.
- **Repetitions are counted by account and address.** Any host can replay a transaction. With a bucket for the account
  alone, it could have had the signer refused everywhere.
- **One bucket for all addresses would be a lever to lock everyone out.** Each address keeps its own, and pays 64 times
  as much once the shared one is empty. Received bytes and ledger calls have no such surcharge: three addresses could
  then slow every gateway down. So more anonymous addresses still buy bandwidth.
- **gRPC's interceptors come too late.** A unary request is decoded before them, and a codec does not know its
  connection. The server wraps each method's handler, and passes the connection to the codec inside the target message.
- **The relay needed more than the role check.** A transaction also waits, for its receipt. The relay now opens a
  connection for each 256 calls, and at 4,096 evicts from the source that has the most.

## Measurements

`go run ./bench/flood` sends 200 honest transactions a second to a default devnet, and floods its five seats. These are
single runs of 8 to 12 s on 8 cores that the flood, ten nodes and unrelated work shared, at a load average of 70 to 96.
The latencies therefore mostly show the lack of free cores. They do not show that the others' p99 at most doubles.

| Flood | Version | Cores of a node, without and with | Largest resident memory at the end, MiB | p99, ms, without and with |
| --- | --- | --- | --- | --- |
| 254 nodes, six kinds of message | Buckets only | 0.19, 0.32 | 1,777 | 297, 15,576 |
| | Also checks outside the lock, penalties, and deferred messages by operator | 0.14, 0.28 | 364 | 208, 2,167 |
| 254 nodes, invalid commitments | Buckets only | 0.16, 0.39 | 189 | 138, 506 |
| One account, 1 MiB transactions | Buckets only, shares by count | 0.23, 0.56 | | 136, 3,477 |
| One account, repetitions | Buckets only | 0.24, 0.52 | | 138, 893 |
| One account, pages and unknown receipts | Buckets only | 0.25, 0.62 | | 171, 809 |

Two wrong guesses showed there. Refusals were taken to be free, but repetitions cost twice their budget; they now count
against the address. Evicting an operator's connection was taken to be a penalty, but it discards the input that flow
control had stopped; those bytes now cost 16 times as much. Neither change was measured alone.

## Rejected: a byte rate for large transactions

An account with 1 MiB transactions keeps every round full, and others wait for those rounds even with a fair share. A
rate at the proposer would make it omit alerted transactions, for which it is replaced. A rate at each host multiplies by
25 hosts, or, divided by 25, leaves a member that uses its own node about 170 KB/s. Neither was built.
[Pacing](pacing.md) later avoided both problems, and has the measurements on an idle machine.
