# One runtime on all its cores

## Problem

One `claims` runtime served 36,000 tx/s on eight-core machines, and should serve 75,000. Its proposer used less than half of its cores.
[hot-runtime.md](hot-runtime.md) and [saturated-runtime.md](saturated-runtime.md) have the earlier steps, and [cost-of-a-transaction.md](cost-of-a-transaction.md) the next.

## Method

`bench/saturate.sh` signs a trace in advance, keeps 24,000 transactions unanswered and verifies no receipt.
Its default committee has one seat, so the proposer is also the entry host and waits for no vote. It shared eight cores of an AMD EPYC
virtual machine with four validators and the sender. Other work used the same machine, and equal runs differed by up to 1.3 times, or by
far more while it used the same cores. Runs last 10 s, and three quarters of their calls are `submit`. Times are µs per transaction.

## Result

Three alternating runs. The later commits also hold others' changes to the store, the signature checks and the transport.

| Commit | tx/s | p99, ms | CPU |
| --- | --- | --- | --- |
| 010b470 | 62,600, 72,600, 56,300 | 2,345, 1,646, 1,523 | 48, 46, 51 |
| Changes 1 to 4 | 76,600, 74,400, 90,500 | 1,078, 1,044, 834 | 44, 46, 39 |
| 8c943424, with all | 92,300, 121,600, 109,000 | 756, 502, 608 | 40, 35, 39 |
| The same in WebAssembly, with 16,000 unanswered | 37,200, 55,900, 50,000 | 1,931, 1,627, 1,697 | 82, 57, 67 |

Each run had 10,000 to 83,000 refusals, because the entry host's quota is at times below the window. The p99 omits them.

`maren bench --rate 15000 --duration 15s --runtimes 1 --application claims` on the same eight cores, twice:

| Commit | Validators | Compute nodes | Load generator | Sum | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 6afa18a | 46, 44 | 368, 368 | 91, 96 | 505, 507 | 614, 970 |
| 8c943424 | 28, 30 | 187, 178 | 104, 104 | 319, 312 | 151, 118 |

Beside `bench/flood.sh small`, the other account's p99 was 298 and 259 ms before, and 245 and 244 after. Without the flood it was 174 and 91, and then 79 and 75.

## Changes

| | Change | Gain by itself |
| --- | --- | --- |
| 1 | Rounds of up to 8,192 by default. Pacing counts a transaction as at least 1/2,048 of a round | Not measured alone here. A prototype gained 13% |
| 2 | Each account lists its eligible entries, so that neither a finalized round nor an alert walks the backlog | `FindOldestForwardTime` took 2.1 of the 9.7 for which the machine's lock was held, and left the profile |
| 3 | An entry caches its size and expiry, and a round's entries are looked up in one loop | `BenchmarkProposerPool`: from 1.74, 1.84, 1.99 to 1.31, 1.67, 1.62 |
| 4 | Quotas resolve each account once and insert their counters. The merge and the conflict check are parallel. Lookups descend in lockstep | Lookups from 2.3 to 1.4 of CPU time. Execution in `BenchmarkTrace` from 4.4–4.8 to 3.1 of wall time, in runs that were not alternated |
| 5 | A large batch is decoded on several threads | From 0.65–0.68 to 0.34 of wall time |
| 6 | The job reports its outcomes before the state root, and the proposer selects and seals its next batch meanwhile | The median time between two jobs is now below 1 ms. With change 5 and the store's next commits: from 81,700 and 88,400 to 94,100 and 93,300 tx/s |
| 7 | After a round of 128, a host's forwarded messages are 3 to 15 ms apart | Not measured: the local sender already sends large messages. At full size, a third of a busy proposer's CPU time was spent for each message |
| 8 | A proposer that needs over 100 ms for a round ends its batches as soon as they are full | Only a scenario test. On contended cores, rounds of 2 MiB took up to 460 ms |
| 9 | Of a batch that is expected to reach a round's limit, a prefix executes in parallel and the remainder on its writes | Only a test: such a batch executes once, where it discarded up to four rounds' fuel and made the next rounds serial |
| 10 | Up to eight partitions | WebAssembly: the partitions' phase from 9.8–10.3 to 8.3–8.7, and no more tx/s in one pair of runs. Builtin: nothing |

Change 1 made changes 8 and 9 necessary. A claim uses 130,000 to 150,000 units of fuel, so 7,200 of them reach a round's limit, and 2,048
never did. Change 8 cannot go below a full round, because seats excuse an omission only from one.

## Where a proposer's job goes now

Wall time in a saturated node, for rounds of about 5,800. These are the lower terciles. The mean is 9 to 10.

| Phase | Builtin | WebAssembly |
| --- | --- | --- |
| Due transactions, and quotas | 0.5 | 0.6 |
| Prediction and partitions | 0.7 | 0.8 |
| The partitions | 2.4–2.8 | 8.3–8.7 |
| Merge | 0.4 | 0.3 |
| State root, beside the hashes and the next batch | 2.2 | 2.1 |

WebAssembly reaches 0.40 to 0.46 of builtin. Its guest takes 26 of CPU time, over half of that in the module's own code. In the steady mix of
`claims`, 29% of the calls form one chain of balances, which takes 8.2 for each transaction of the round with any number of threads. A ratio of 0.7
needs that chain to execute on several threads, in the order of its real dependencies. A codec for the pipes without copies would save about a tenth.

## What was not built

| Option | Why not |
| --- | --- |
| A lock of its own for the pool | Nearly all the time under the machine's lock is the pool's, and every `Advance` reads the pool. A second lock would serialize the same work. That time is now about 3.7, with the table of waiting clients |
| Executing a round on its parent's writes while the root is computed | It could hide 2.2 of 6.5. It [gained nothing](hot-runtime.md) before, and at full size a voter's job already takes about as long as its CPU time |
| Relaying a batch through other members | All sending is 4% of a busy proposer's CPU time, and a relay adds a trip. At 75,000 tx/s, eight copies are 173 MB/s of its link |
| Taking receipts, reads and followers off the proposer | Clients already prefer other members, and the other primaries already feed the followers |
| Reusing the engine's memory | Its largest allocation is 4% of all bytes. The store's pages were 37% |

## Failures and wrong guesses

- The first interval for forwarding was 8 µs for each outcome. Rounds are 30 ms apart, so at 9,000 tx/s that was 2 ms, and too short to matter.
- I guessed that `GOMAXPROCS` limits a starved node. Beside 16 busy loops, a fixed 8 gave 6,800 tx/s against 6,700. Linux groups each session's threads
  (`sched_autogroup_enabled`), and every node is a session. A busy runtime's node thus has the same weight as an idle one, with any number of threads.
- Reporting outcomes early for rounds of every size changed the simulator's random draws, and five tests with fixed seeds failed. Two of them also failed when the
  event did nothing. Over 120 and 24 seeds, two others' measures hardly changed. The simulator now uses the nodes' threshold, and one test removes it.
- With that threshold removed, 2 of 2,500 generated scenarios failed a check. The early batch causes neither. Seed 2551, in which idle members keep
  probing each other, failed with the threshold on a later commit. The settings of seed 1968, where a proposer withdraws without a fault, failed
  for 57 of 3,000 seeds with the threshold and for 48 without. [Both are fixed](independent-checks-protocol-4-rules.md#bugs).
- The remainder of change 9 first looked up idempotency keys on the prefix's writes. A timed key would then have found a transient key of its own round,
  which serial execution does not. `TestRemainderIgnoresTheGenerationRowsOfItsOwnRoundForATimedKey` fails with that version.
