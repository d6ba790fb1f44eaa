# WebAssembly runtimes

## Problem

Members run each other's code. Any nondeterminism in it convicts honest nodes, and wazero has no fuel. A
spinning guest also blocks its process's garbage collector. The target was 15,000 `claims` transactions
per second and core, with metering and signatures, which leaves about 43 µs for execution.

## Design

- **Instrumentation** adds fuel, a stack estimate, NaN canonicalization and a dirty map of 1 KiB chunks.
  The map has to share the guest's one memory, yet a guest that could clear it would carry state between
  transactions. So it lies below the guest's address 0: every static offset grows by 64 KiB, which is
  free and cannot wrap.
- **Memory has its full size from the start**, and `memory.size` is a global. wazero cannot shrink a
  memory, so the alternative was a new instance after every transaction that grows.
- **Fuel is charged per segment, not per loop.** Go compiles a function to one loop around a jump table,
  so charging a loop's whole body at each jump would be wrong by orders of magnitude.
- **A child process** runs a batch's [partitions](parallel-execution.md), and gets the predicted rows with
  them (see "Busy machines"). For the rest, sixteen transactions run as coroutines and share each
  round trip; they commit in order, and one that read a stale row runs again.
- **Compilation is limited to 1 GiB.** The compiler gives each loop a parameter for each live local, so a
  module of 19 KB with 1,000 nested loops reached 587 MiB. `claims` needs at most 116 MiB, and 10 MB of Go
  with `net/http` 314 MiB. A goroutine checks the process's memory every 10 ms, and stopped 20,000 loops at
  1,046 MiB. An rlimit would give no reason, and a static estimate would have to model wazero. A module near
  the limit may compile on only some nodes, which then costs readiness but not agreement.
- **An upgrade waits for compilation.** An epoch starts a few blocks after its seal, and compiling takes
  1.3–2.4 s (0.17–0.37 s from the cache). So the seal keeps the old descriptor until a quorum of operators
  has stated the new hash. This also makes an approved module harmless if nobody uploads it.
- **Audit mode** needs batches, which voters used to delete at finalization. They now keep them as long as
  write logs, within the same size limit. The cost in disk writes was not measured.

## What each part gains

This section and the next were measured before key prediction.

Execution time in µs per transaction, for 512 claims with 200-byte notes, node and guest pinned to one
virtual core of an AMD EPYC machine. Each variant changes one thing, and the variants ran in turn, 80
rounds each. The machine was loaded (load average 9 to 18).

| Variant | Minimum | Median | p90 |
| --- | --- | --- | --- |
| Chosen | 36.4 | 56.5 | 76.3 |
| 1 transaction at a time | 50.8 | 87.4 | 113.2 |
| 4 | 38.0 | 63.9 | 82.9 |
| 8 | 35.2 | 60.2 | 72.7 |
| 32 | 35.0 | 58.5 | 91.8 |
| Reset by remapping the snapshot, not from the dirty map | 127.8 | 196.1 | 245.7 |
| `json.Valid` for the guest's output | 35.7 | 62.5 | 78.6 |
| No fuel charges | 33.4 | 55.0 | 71.2 |

Before the snapshot, the SDK allocates one object of each size and grows its stack. Without that, every
transaction sets up Go's allocator again: the best rounds of four separate runs took 57–75 µs, against 31–52.

## Result

Transactions per second on one core of an idle 8-core AMD EPYC virtual machine, with decoding, signatures
and hashes but an in-memory state; the range of three runs of
`taskset -c 3 go test -run '^$' -bench Claims ./internal/engine`.

| Batch | Note, bytes | builtin | wasm |
| --- | --- | --- | --- |
| 512 | 200 | 28,900–30,900 | 16,500–18,100 |
| 32 | 200 | 25,800–37,600 | 10,800–11,400 |
| 512 | 4,000 | 27,200–28,400 | 8,100–10,500 |

The target is met for large batches of small claims, and missed for small batches and for large notes. On
a shared machine the first row often fell to 11,000–13,000. A profile shows no hot spot: a third each in
the guest's code, in the rest of its process, and in the node.

On a default devnet, on a machine with a load average of 40 to 85, `claims` was upgraded from builtin to
WebAssembly during 50 s of 500 tx/s, with one node auditing. All 24,823 transactions were finalized and
the history checked. Its longest stall was 309 ms; the three runtimes that were not upgraded had 284 to
436 ms. A guest process had a proportional set size of 42 to 46 MB.

## Busy machines

In the reference run, with 15 nodes on each 8-core machine, the busiest `claims` runtime reached 2,100 of
its 4,600 tx/s, although no guest process used more than 41% of a core. Every round trip wakes two
processes, and the load generator's trace needed many. A reader of a hot row waits until it is the oldest
transaction, and its next miss then gets a round trip almost to itself.

Most keys concatenate constants and arguments. In 217375c the guest process samples four successful
transactions per method and round, infers templates such as `claim/${provider}/${claim}`, and fetches the
next batches' keys in one request; the node has since taken that over.
Counts for the generated trace in rounds of 400, after the first rounds, without the
exchange of batch and result (`go test -v -run Workload ./internal/engine` counts a shorter trace):

| Application | Round trips per round, before | After | Executions per transaction, before | After |
| --- | --- | --- | --- | --- |
| `claims` | 57.0 | 1.3 | 1.01 | 1.00 |
| `pharmacy` | 96.2 | 1.6 | 1.24 | 1.00 |
| `cohorts` | 314.9 | 1.5 | 1.02 | 1.00 |
| `kv` | 33.6 | 1.7 | 1.00 | 1.00 |

CPU time in µs per transaction on the real store, as the median and range of three runs. Each row adds one
change. The variants ran side by side at a load average above 100, and reached the same state roots.
Elapsed time varied up to sevenfold between runs of one variant, and ranks nothing.

| Variant | `claims`, guest | Node | `pharmacy`, guest | Node |
| --- | --- | --- | --- | --- |
| Before | 63 (59–87) | 29 (24–38) | 79 (55–111) | 33 (28–44) |
| A slow read adds one reader, not a goroutine per key; lanes record keys | 67 (66–91) | 30 (28–39) | 84 (78–130) | 32 (32–46) |
| Key prediction | 44 (38–45) | 15 (15–17) | 47 (36–54) | 16 (11–19) |
| Transactions that never wait share one instance | 35 (33–36) | 18 (14–20) | 32 (31–44) | 14 (11–18) |

Three options were rejected without being built. Hundreds of lanes multiply a hostile module's memory and
wasted fuel. A discovery pass that treats missing rows as absent executes a transaction once more per
dependent read. A row cache across rounds must follow forks, and misses every new claim.

## Wrong guesses

- Preemption makes a cached read look like a disk read, which started a goroutine for each remaining key.
  Changing that gained nothing by itself. It stays because a request now has hundreds of keys.
- Sharing one mark and one bounds check between accesses through the same local (commit b6afb5e) should have
  halved the instrumentation of stack frames. Medians with it were 64.3 and 62.7 µs, and without it 63.5 and
  62.4. It was the subtlest code in the sandbox, and is gone.
- A garbage collection target of 300% in the guest process: median 56.5 µs, against 55.3 with the default.
- Separate benchmark runs could rank none of these. The same binary took 45 or 70 µs from one run to the
  next, probably with the load on the core's other hardware thread. Only interleaving gave an order.
