# Independent check: soak

Do memory, goroutines, file descriptors and disk use level off in an hour of load and faults, and are
the last ten minutes as fast as the first?

No answer was wrong. Two resources grew beyond live state, and both are fixed. **The run with random
faults failed:** 4,178 transactions expired, and its last ten minutes were slower than its first.
All runs shared 8 cores with other work, at a load average of 100 to 225, so they do not settle the
question of speed. An hour on an idle machine, with the fixes, has not been run.

## Runs

Each is `maren fault-test --keep` with 4 validators, `receipt_retention = '3m'`, `retained_blocks = 512`,
`cache_mib = 32`, and `write_log_retention_mib` of 8 (A) or 2. In A, a node read these settings at its
first restart. The other binaries had them as defaults. Restarts hide leaks, so B to D have only pauses and
Byzantine behaviours. Every node's `/metrics` and directories were sampled every 30 s.

| Run | Commit | Flags | Faults | Requests | Violations | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| A | 16ded87 | `--seed 9 --duration 60m --rate 300 --fault-interval 8s` | 186 random | 1,352,250 | 0 | 4,178 |
| B | 16ded87 | `--duration 60m --rate 60 --epoch 15s` | 251 | 271,700 | 0 | 0 |
| C | dd3c08d before a rebase | `--duration 39m --rate 10 --runtimes 1 --committee 2+1` | 97 | 29,232 | 0 | 0 |
| D | 2b29b77 before a rebase | As B, for 21 minutes | 87 | 95,892 | 0 | 0 |

## First and last ten minutes

Resources are medians over nodes and samples. Sizes are in MiB.

| | A, first | A, minutes 40–50 | A, last | B, first | B, minutes 40–50 | B, last |
| --- | --- | --- | --- | --- | --- | --- |
| Load average | 122 | 115 | 199 | 134 | 117 | 204 |
| Transaction p50, ms | 130 | 150 | 544 | 83 | 96 | 147 |
| Transaction p99, ms | 12,894 | 21,178 | 92,917 | 350 | 488 | 599 |
| Compute node: resident memory | 151 | 300 | 329 | 138 | 351 | 392 |
| Go heap | 47 | 100 | 130 | 35 | 93 | 109 |
| Goroutines | 256 | 265 | 277 | 274 | 307 | 304 |
| File descriptors | 142 | 161 | 161 | 98 | 124 | 120 |
| Round logs, tables | 49 | 63 | 60 | 0 | 59 | 66 |
| Round logs, preallocated write-ahead logs | 70 | 105 | 88 | 352 | 281 | 281 |
| State on disk | 8 | 47 | 54 | 0 | 8 | 9 |
| Cores used by one node | | | | 0.120 | 0.115 | 0.109 |
| Validator: resident memory | 97 | 113 | 94 | 120 | 163 | 170 |
| Go heap | 28 | 36 | 26 | 43 | 77 | 83 |
| Goroutines | 130 | 131 | 133 | 135 | 140 | 138 |
| File descriptors | 49 | 49 | 49 | 50 | 51 | 51 |
| Archive, tables | 2.8 | 2.2 | 2.3 | 2.2 | 1.7 | 1.9 |

A's p99 includes 32 faults that hit every node at once. B's CPU time did not rise, which suggests that
its latency followed the machine's load.

A compute node's memory was still rising after the hour, with its state. On one node of B, pages took
42 of 60 MiB of live heap, for 167,079 rows with 16 MiB of keys and values. The page cache is bounded at
128 MiB per runtime, which no run reached. Pebble's memtables and block cache are outside the Go heap
and were not measured separately.

## Findings

1. **A quiet runtime pruned nothing.** Pruning stops at the state's durable round, which advanced only
   when a memtable filled. After 17 minutes, B's `kv` had flushed no state and held every round. Now
   the state is flushed once it is a minute behind. Round-log tables stayed at 3.1 to 3.5 MiB in C after
   its first ten minutes, and at 17 MiB in D, where B had 37 at the same age and 66 later.
   Test: `TestRetentionAppliesToRoundsThatNeverFillAMemTable`.
2. **Dead pages filled a validator's page cache.** It proves the state before the latest block, which
   loaded the pages that the commit had just evicted. Those took 13 MiB per validator at the end of B, for
   a state of 1 MiB on disk. Older snapshots now load into a separate cache of 1 MiB, and D ended with 1.1 MiB.
   Test: `TestReadsOfOlderVersionsDoNotFillThePageCache`.
3. **A slow recovery, not explained.** In minute 53 of A, at a load average above 200, every node
   restarted with a torn log. The busiest runtime's hosts served again after 9 to 21 s, but it took
   104 s until all nodes were ready. Transactions of that runtime expired after their 90 s, each with
   a proof of non-execution. The run preceded 2cb6e0f, which fixes a collapse under overload, and the
   first fix above, which shortens the replay at a start.
4. **Harmless warnings.** CometBFT logs `error adding vote` in bursts, at heights that are multiples of four
   apart. The likely cause is late votes for a round whose proposer was skipped. The line is rate-limited.
5. **One network did not recover, not explained.** To repeat the third finding, 16ded87 and 665d727 each ran
   `fault-test --seed 9 --duration 80s --rate 300 --fault torn-log:all --fault-duration 25s --fault-interval 10s`.
   The older commit recovered twice, in about 7 s. On the newer one, no validator had answered the
   client 65 s after the second fault was due to end, and one refused connections. The run was then
   interrupted, and had no `--keep`, so the nodes' logs are lost. Neither a fault of the validator nor
   another local network taking its ports is excluded. The same binary then recovered from 60 of 60 such
   faults, two of them 25 s long. `fault-test` prints a failed restart only after the load has ended.
