# The cost of a transaction on a busy host

## Problem

At full size the busiest runtime held 14,000 tx/s but not 18,000. Its hosts get one or two cores, and fresh memory is slow there, so CPU time
and allocated bytes matter more than [parallelism](one-runtime-on-all-cores.md). WebAssembly reached under half of builtin's rate.
The aims were a third less of both for a transaction, and a ratio of 0.7. **Only the aim for bytes was met, in large rounds.**

In the five busiest hosts' profiles, the engine with its lookups, decoding and hashes is about a fifth of all CPU time, and the store's update
about as much. No part of the engine exceeds 2%, apart from the lookups and the application with 4% each.

## Method

`BenchmarkTrace` runs 409,600 calls of `claims` on two cores with `GOMAXPROCS=8`, without signatures or a network. The variants ran side by
side, three times on rotating cores, on an AMD EPYC virtual machine with a load average of 30 to 100. Equal runs differed by up to 1.3 times, so
a gain of CPU time below a tenth is uncertain. Times are µs of CPU time for a transaction. None of this was measured at full size.

## Result

| Rounds | Before: time | After | Before: bytes | After |
| --- | --- | --- | --- | --- |
| 1,000, builtin | 16.4, 16.9, 17.3 | 14.6, 15.4, 15.8 | 6,300–6,400 | 5,100–5,200 |
| 4,096, builtin | 14.3, 16.7, 18.1 | 14.1, 14.8, 16.5 | 7,100 | 4,500–4,600 |
| 4,096, WebAssembly, with the guest | 43.2, 45.7, 48.4 | 36.4, 36.9, 41.8 | 7,100–7,500 in the node | 4,400–4,500 |

`bench/saturate.sh -window 16000` on eight cores, alternating. The ratio of the medians rose from 0.49 to 0.54.

| Engine | Before: tx/s | After | Before: time | After |
| --- | --- | --- | --- | --- |
| Builtin | 88,100, 97,600, 116,400 | 94,400, 98,300, 102,900 | 42, 42, 34 | 42, 41, 39 |
| WebAssembly | 43,700, 48,300, 52,100 | 53,400, 53,500, 55,800 | 75, 73, 66 | 61, 61, 58 |

A builtin proposer thus shows no gain beyond the noise.

## Changes

| | Change | Gain by itself, in rounds of 4,096 |
| --- | --- | --- |
| 1 | `reuse.Pool` replaces `sync.Pool` for the store's appliers, the predictions and the round log's buffers. A `sync.Pool` hides one object for each thread, so a round on another thread grew a new one | Applying: from 2,900 to 1,650 bytes, and from 3.8–4.4 to 3.4–3.5. Executing: from 3,150 to 2,570 bytes. The round log's part was not measured |
| 2 | Outcomes, transaction IDs and salts are hashed in 16 lanes. Followers build the same tree | A round's hashes: from 0.96–1.2 to 0.8–1.1, and beside WebAssembly from 1.0 to 0.7–0.8. Measured with change 3, which does not touch them |
| 3 | A reused table replaces four maps, and a partition reuses its batch | Executing: from 2,570 to 2,050 bytes. No time beyond the noise |
| 4 | A guest's batches and results are decoded in place | The guest: from 23.1, 26.4, 29.2 to 21.8, 22.4, 26.1. The node: 750 bytes less |
| 5 | The SDK reads and writes plain strings and integers with fewer calls, and counts a key's segments by words | The guest: to 20.0, 23.3, 25.0, which is a tenth less relative to each run's time in the store |
| 6 | A voter that has the next proposal executes it on the write log, while the store computes the root | See below |

For change 6, a committee of 2+0 ran `bench/saturate` with the voter on two cores of its own. Three alternating pairs gave 66,200, 55,600 and 50,300 tx/s
without it, and 70,000, 64,100 and 59,300 with it. The voter's CPU time stayed at 25 to 30, and 481 of 482 speculations were used.

The proposal's parent hash is unknown during a speculation. So the round machine only names the likely successor, and starts its job as before.
A faulty leader gains at most one more execution for each job. A scan of a range that the parent round has changed waits for the root: merging
the two would pass the same deleted rows for each seek, which no fuel pays for.

## Failures and wrong guesses

- **Direct jumps** (commit 0191132e, since removed). Go sends every jump through one `br_table`. Branching straight to a later block saved 6% of a guest's
  time, but changed its fuel. With the same fuel it saved 2%. It also needs another compilation at the upgrade, with its own entry in `compiled_wasm_hashes`.
- Without any fuel charges, the module's own code took about an eighth less than with those jumps alone. That bounds a cheaper meter.
- I expected the chain of balances to limit `bench/saturate.sh`. In the rounds that I logged under full load, the eight partitions were equal.
  The guest took a third of the proposer's samples, and the cores were idle for about 45% of the time.
- I expected Go's maps to cost time. The new table saved bytes only; its lookups probably miss the cache as theirs did.

## What was not built

| Option | Why not |
| --- | --- |
| Executing a chain on several threads | In `BenchmarkTrace` the real dependencies of `claims` are 45% of its largest partition. For `pharmacy` and `cohorts` they are all of it |
| Reusing the memory of writes | About 650 bytes, and every caller would have to release a round's effects |
| Compressing a round once | The round log compresses it for its write-ahead file and again for its segment: 1.4% and 1.9% of a busy host's time. It needs another format |
| Speculation on the proposer | Its next input has no time yet. It could hide the root, about 2.2 of wall time, on the idle cores above |

A method that never succeeds is never learned, so `trainPredictor` executes one of its calls in every round, for up to 2 ms in a guest.
The store's pages are now the largest allocation, with about 1,100 bytes.

## After the profiles of real hosts

One `claims` runtime at 4,600 tx/s on 25 eight-core hosts took 13 cores: 0.6 to 0.9 on a voter, and 0.11 on a lazy host. That set had no AVX-512.

| Part | Voters | Lazy hosts | What was done |
| --- | --- | --- | --- |
| Signatures | 20% | 12% | [Tables without AVX-512](signature-batches.md#tables-without-avx-512) |
| The store's update | 15%, of which hashes 4 | 47%, of which hashes 15 | Hashes in pairs, and fewer retained pages |
| Attested reads, on both ends | 11%, and their share of the transport | | Only the signatures |
| Waking threads | 7% | | Nothing |
| The round machine, with the pool | 6% | | Nothing |

| Change | Gain by itself |
| --- | --- |
| Without AVX-512, two messages share the SHA extensions' latency, and skip `crypto/sha256`'s buffers. Up to ten do so with AVX-512 too | `BenchmarkBranchHash`: from 154 and 214 ns to 67 and 69. Sixteen lanes take 46 |
| A seat keeps costly rounds for attestations for 2 s instead of 5 | After 15 s at 10,000 tx/s, a voter had about 390 MiB resident instead of about 600. Those are single runs with 2+1 and 3+2 seats. Its CPU time changed by less than the noise |

The store's pages were 85% of a seat's live heap. With 0.5 s instead of 5, copying and garbage collection fell from 13.7% of the hosts' time to 9.2%, which bounds the gain on this machine.

| Not built | Reason |
| --- | --- |
| Keeping the heap's goal at its recent peak | The guess was that freed memory returns to the kernel after each commit. In 70 s the resident size only grew, by 1.1 KB for a transaction, as the page cache filled |
| A smaller `GOGC` | It would save about 0.8 µs of fresh memory for a transaction, and cost about 2.4 in collections |
| Compressing a round once | The second compression is 0.9% of a real voter's time |
| Caching roles across rounds | All role scans are 2.6% with 40 accounts, and a stale entry would grant access |

`maren bench --rate 15000 --duration 15s --runtimes 1 --application claims` on twelve cores with AVX-512, alternating, in µs for a transaction:

| Commit | Validators | Compute nodes | Load generator | Sum | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 6afa18a | 65, 61 | 474, 458 | 117, 116 | 656, 635 | 366, 265 |
| 848c23bd | 45, 34 | 231, 225 | 145, 133 | 420, 391 | 134, 194 |

**The sum is still 0.63 of the release's.** The compute nodes take 0.49, and all nodes 0.51. The generator is a third of the sum, and its profile is flat apart from signing, with 18%.
Most of the changes above help only processors without AVX-512, or machines on which fresh memory is slow.
