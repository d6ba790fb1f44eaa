# Parallel execution of one batch

## Problem

With WebAssembly, the reference run's busiest runtime (`claims`, 4,600 tx/s) saturated its one guest thread:
the worst p99 was 1,170 ms over 80 s and 3,020 ms over 120 s. The builtin engine missed 40,000 tx/s for a
like reason. The aims were a third of the wall time for a WebAssembly batch, and half for a builtin one.

`BenchmarkTrace` in `internal/engine` runs the load generator's trace on a real store. Figures are µs per
transaction on 8-core AMD EPYC virtual machines, which differ in speed, so only those in one table row
compare. *Execute* is `ExecuteRound`. *Round* adds decoding, `Apply` and the hashes, but no signatures.
*Loaded* means that 40 other threads each compute for 0.7 ms and sleep for 4.9 ms on average, which takes
about five cores.

## Does the cost grow?

Hardly. These are the five fifths of one run of 217375c with 3 million claims in batches of 250. It stands
for 650 s, and no executed ID is pruned before 360 s.

| Wall time | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Execute, builtin | 10.9 | 11.0 | 11.0 | 12.0 | 12.3 |
| Execute, wasm | 46.4 | 48.8 | 51.4 | 52.4 | 50.9 |
| `Apply` after wasm | 9.7 | 11.5 | 10.5 | 6.2 | 5.9 |

`Apply` gets faster because a store of 3 million rows uses more goroutines. So growth does not explain the
120 s run. A queue that a saturated thread never drains, or a slow machine in a later committee, would.

## Roofline

A claim's compiled guest code takes about 10 µs in a hot loop, and 16 to 22 between other work. The host's
share of the guest process took as much again, and store reads 10 µs of CPU. Settlements are a third of the
trace and all touch 40 balances, so they form one dependent group, which limits parallel execution to
about three times. In the first seconds the trace comes in waves, and a whole batch can be settlements.
Decoding and `Apply` add 10 µs of wall time. A third of the round's 58 µs thus needed both perfect
parallelism and a much cheaper transaction.

## Design

The node predicts each transaction's read and written keys from templates, joins transactions that share a
written key, and packs the groups into at most four partitions. Each partition reads its rows and executes
in order on one thread, with one round trip to the guest. The node sees every read, so it can check that no
partition touched another's writes. Otherwise the whole batch runs again serially, and repeated failures
suspend the splitting. Both engines use this one path.

| Option | Verdict |
| --- | --- |
| Speculate from the batch's end, and re-execute conflicts (builtin in 217375c) | Executes nearly every speculated settlement twice, which is too costly in a guest |
| Threads coordinated inside the guest | Not built: reads, encoding and two round trips would stay serial |
| A dependency graph, as in Block-STM | Not built: every edge between threads can cost a wake-up |

## What each change gains

`claims` in batches of 250, loaded. The ranges cover two or three alternating runs.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Prediction in the node, one round trip, lanes on demand; one partition | wasm execute, wall | 58.4–59.1 | 50.6–50.9 |
| Four partitions | wasm execute, wall | 50.6–50.9 | 33.0–34.8 |
| | The same when idle | 42.7–42.9 | 23.6–24.2 |
| | wasm execute, CPU of both processes | 55.8–56.4 | 61.6–65.3 |
| | builtin execute, wall | 14.8–15.8 | 13.6–14.2 |
| | builtin execute, CPU | 17.0–18.0 | 22.2–23.2 |
| A timer slack of 1 ms for Go's monitor thread | Guest CPU | 41.0–43.5 | 36.9–42.2 |
| Hashing during `Apply` | `Apply` and hashes, wall | 11.4–11.9 | 10.7–11.3 |
| No concurrent readers after a preemption (measured with none at all) | builtin execute, CPU | 22.2–23.2 | 21.4–22.1 |
| A cache of recently committed values | builtin execute, CPU | 20.1–22.6 | 18.4–19.2 |
| Reading 64 keys in lockstep, so that cache misses overlap | builtin execute, CPU | 18.4–19.2 | 15.0–16.3 |
| The SDK compares and copies field labels by words | One guest call, interleaved medians on a shared machine | 21.4 and 25.7 | 18.9 and 22.5 |

Small builtin partitions cost more CPU than they save time, so there is now one for every 96 transactions,
and one for every 32 in WebAssembly.

## Result

Both aims are missed. Each cell gives 217375c and then 2729867, as medians of three alternating runs of
60,000 to 250,000 transactions on an idle machine. Runs of one version differed by up to a third.

| Engine | Application | Batch | Execute, wall | Round, wall | Round, CPU |
| --- | --- | --- | --- | --- | --- |
| wasm | `claims` | 20 | 79.2, 51.9 | 96.9, 67.7 | 141.1, 88.4 |
| wasm | `claims` | 100 | 52.6, 27.9 | 67.1, 41.5 | 96.1, 89.7 |
| wasm | `claims` | 250 | 46.5, 19.7 | 57.6, 29.6 | 81.2, 73.2 |
| wasm | `claims` | 1,000 | 43.2, 16.9 | 50.1, 22.4 | 71.4, 61.6 |
| wasm | `pharmacy` | 250 | 45.0, 17.7 | 53.7, 25.1 | 77.2, 71.3 |
| wasm | `cohorts` | 250 | 39.5, 15.9 | 46.7, 22.2 | 63.5, 59.6 |
| wasm | `kv` | 250 | 29.1, 13.6 | 35.5, 19.2 | 52.8, 51.0 |
| builtin | `claims` | 20 | 11.3, 11.4 | 25.4, 25.4 | 33.6, 33.6 |
| builtin | `claims` | 100 | 10.7, 9.9 | 22.2, 21.0 | 29.2, 30.4 |
| builtin | `claims` | 250 | 10.6, 8.6 | 21.7, 18.8 | 38.9, 35.0 |
| builtin | `claims` | 1,000 | 8.4, 6.0 | 15.8, 11.8 | 41.0, 32.0 |
| builtin | `pharmacy` | 250 | 9.6, 7.8 | 18.0, 15.2 | 33.9, 31.4 |
| builtin | `cohorts` | 250 | 8.1, 7.2 | 14.7, 13.6 | 24.3, 24.2 |
| builtin | `kv` | 250 | 5.7, 5.6 | 11.9, 11.0 | 21.7, 21.0 |

On a slower, loaded machine the round's wall time for `claims` fell from 86.3 to 55.1 (wasm) and from 35.7 to
31.1 (builtin) in batches of 250, and from 75.9 to 45.0 and 29.7 to 22.6 in batches of 1,000.

On one core, with signatures and 512 claims (`BenchmarkClaims`, six runs on two machines), wasm went from
13,700–18,600 tx/s to 16,200–19,700. Builtin went from 26,000–48,900 to 33,200–40,900: on a state in memory,
prediction costs it 2 to 3 µs and saves nothing.

End to end, `maren bench --runtimes 1 --application claims --duration 30s --epoch 15s` ran three times
alternately with a build that had the old engine and store reads. Each engine had its own machine, which
all ten nodes and the generator shared. The stage is the nodes' `execute` metric, and every history checked.

| Engine | tx/s | Stage before, µs per transaction | After | p99 before, ms | After |
| --- | --- | --- | --- | --- | --- |
| wasm | 4,600 | 67–87 | 48–65 | 136–181 | 113–171 |
| wasm | 9,200 | 74–98 | 60–64 | 474–735 | 263–378 |
| builtin | 4,600 | 42–46 | 31–46 | 131–152 | 120–158 |
| builtin | 9,200 | 67–72 | 44–55 | 1,180–1,880 | 270–574 |

## The store's write path

Two later changes were measured by the whole process's CPU time for 3 million builtin claims, in one run each,
side by side. `Apply` now uses many goroutines when its page loads take 10 µs per write, not from a row
count: 206 s became 201 s. Compacting level 0 at a threshold of 12, not 4, gave 180 s.

With random keys they gain nothing. `bench/storage rounds` at 3 GB and 6,000 writes/s used 0.65–0.72 cores
before and 0.59–0.81 after, in four intervals of 25 s, and the median uniform read went from 0.08–0.10 ms to
0.09–0.12. Neither change was measured on a state larger than memory.

## What did not help

- Go compiles every jump to a `br_table` at the top of its function. Turning forward jumps into direct
  branches, with identical fuel, took a guest call from 23.3 to 22.2 µs, and from 26.6 to 25.3. That is too
  little for 90 subtle lines in the sandbox. Charging no fuel at all gave 21.5 and 24.5.
- A second fast path for strings in the SDK's decoder: 22.5 to 22.0 µs.
- A goroutine of `Apply` for every 8 writes, not 128: 8.3 to 4.5 µs when idle, but only 10.0 to 9.1 when
  loaded, for 40% more CPU.
- Extra readers for the largest partition, and pipes of 512 KiB: within the spread.
- A decoder that copies nothing was not built. Decoding and garbage collection are 10% of the guest's profile.

## Failures

- The compute node built a new engine for every round. That was harmless until the predictor moved into
  the engine, and no benchmark of the package could show it. A profile at full scale did: a large share of
  the reads were unpredicted.
- The first guess was that threads would give the factor of three. On a loaded machine a wake-up takes
  about as long as a partition, and only less CPU time helps reliably.
