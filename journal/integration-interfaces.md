# HTTP, idempotency keys and event streams

## HTTP for clients that cannot pin a key

Nodes authenticate with Ed25519 keys from the registry. Browsers cannot pin such a key.

| Option | Why not |
| --- | --- |
| A plaintext HTTP port on each node | Health data in the clear |
| A second TLS port with a public certificate | 600 certificates to renew, and a second root of trust |
| **A keyless relay that the member runs** | Chosen. One more hop, and it sees the member's own data |

The relay has no code per method: on the wire, a unary call is a stream with one message each way. Merging a
stream's messages also turns `Session` into a batch call that sends each round's proof once.

## Idempotency keys

The network already executes one signed transaction at most once, so a key only has to lead to the same bytes.

| Option | Why not |
| --- | --- |
| Derive the nonce from the key, and store nothing | The expiry is signed too. A retry after it is a new transaction |
| Keep keys in the runtime's state | 25 replicas would store days of keys instead of minutes of IDs |
| **Fsync the signed bytes before sending** | Chosen. One fsync, shared among concurrent requests |

The hard case is a crash between the fsync and the answer, with a retry after lunch. The state forgets executed
IDs 5 minutes after their expiry, and "no node has a receipt" is not a proof. So the record also holds a round
that was final before signing. The client verifies all outcomes from there until the expiry, which proves
execution or its absence. All the transactions of one crash share that download. Once the nodes have pruned those
rounds, the outcome stays unknown. The first bulk submitter stopped at such a line on every run, so the file could
never finish; it now reports the line and goes on.

A bulk line's key is its content and its number among equal lines. Line numbers would break when a line is
inserted, and a hash of the file would execute everything again after one correction.

## The gateway's cost

The target was 5,000 tx/s with at most 10 ms added to p50. The first benchmark sent through the gateway and directly at
the same time, so both saw the same rounds. Three runs, each on one 8-core machine with the whole devnet:

| Load | Direct p50, ms | Gateway p50, ms |
| --- | --- | --- |
| One at a time | 12.7, 12.0, 29.8 | 14.4, 13.6, 36.1 |
| 5,000 tx/s | 79, 84, 137 | 98, 108, 821 |

The rate is met, and the latency only without load. A profile showed no single hot spot. The fsync shares its disk
with ten nodes, and the gateway competes with them for cores; the two effects were not separated. Sending before
the fsync ends would hide the first, but a power loss could then execute a key twice, so it was not tried.

There is only one fsync, on the way in. But one block ends hundreds of requests at once, so each also waits for the
others' work on the way out. Two changes address that: one goroutine stores the outcomes while the callers answer,
and 256 MiB of heap ballast make collections rare, as in the load generator. Together they cut the gateway's CPU time
for 53,000 transactions from 11.6 to 10.8 s, in one run each at a load average of 160. That machine could not sustain
5,000 tx/s, so the target is not shown to be met. Three alternating runs at 500 tx/s, at a load average of 125 to 147:

| Gateway | Added to p50, ms | CPU time, s |
| --- | --- | --- |
| Before | 27, 59, 16 | 3.1, 2.8, 3.4 |
| With both changes | 51, 42, 12 | 2.5, 2.6, 3.1 |
| The same, with its state in memory to exclude the fsync | 19, 18, 12 | 2.3, 2.6, 2.5 |

The changes save CPU time, but no latency that exceeds this noise. The fsync on a busy disk seems to cost more.

### Where the time goes

A temporary build timed each stage inside the gateway, at 5,000 tx/s on virtual machines. Cells are the range of p50
over two or three runs, in ms. "Own" is a 4-core machine for the gateway and its caller; "shared" is the devnet's.

| Stage | Before, own | Before, shared | After, own | After, shared |
| --- | --- | --- | --- | --- |
| Decoding JSON, finding the key, signing, encoding JSON | 0.08 | 0.07 | | 0.08–0.10 |
| Until the record is durable | 1.7–2.8 | 4.6–5.4 | 3.2–3.3 | 2.9–3.4 |
| Until the client writes to the node | 4.3–4.5 | 4.7–5.2 | 0.01 | 0.01 |
| From the response until it is verified | 4.0–5.8 | 4.5–5.5 | 3.4–3.5 | 2.1–3.1 |
| HTTP on both sides: the caller's p50 less the handler's | −0.1–6.5 | 1.5–13.9 | 4.1–5.7 | 2.7–5.1 |

Computation is negligible; all of it is waiting. The last two rows are queues for a core, since one block ends about
250 requests. The Go client alone also pays the third row, and part of the fourth.

The fsync and the client's pacing both collect transactions into groups, so one wait is enough. Fsyncs now start at least
3 ms apart, and the client sends at once. The record is still durable before any node sees the transaction. Each cell below
has two runs of 40,000 transactions. It gives the gateway's p50 less that of a Go client with 500 tx/s at the same time, which
varies less than the difference between consecutive runs.

| Fsync interval | Pacing | Own, ms | Shared, ms | CPU per transaction (own; shared), µs |
| --- | --- | --- | --- | --- |
| None | 8 ms | 13.5, 13.4 | 19.5, 12.5 | 377, 361; 332, 348 |
| None | 1 ms | 13.8, 8.8 | | 373, 359 |
| 2 ms | None | 8.7, 6.1 | 4.6, 3.2 | 346, 330; 312, 320 |
| **3 ms** | **None** | 8.7, 10.3 | | 343, 348 |
| 3 ms | 1 ms | 11.3, 9.8 | | 345, 336 |
| 4 ms | None | | 4.2, 3.2 | 299, 306 (shared) |
| 8 ms | None | | 9.0, 9.6 | 306, 321 (shared) |

From 2 to 4 ms the noise decides. Storing outcomes 15 ms later, after the burst, gained nothing (4.5, 3.5), nor did a
memtable of 2 MiB (4.2, 4.2). A ballast of 32 MiB lost (6.8, 6.1). Deriving the nonce from the key would take the fsync
off the path, but after a power loss the key could then execute again with another body.

Full runs, of 100,000 transactions alternating with the Go client, added this to p50. Semicolons separate machines.

| Gateway | Own, ms | Shared, ms | CPU per transaction when shared, µs |
| --- | --- | --- | --- |
| Before | 7.6, 4.7, 14.3 | 7.9, 21.8, 24.2; 26.6, 11.1, 8.3; 22.2, 16.2, 8.4 | 346; 360; 350 |
| **After** | 4.8, 7.4, 8.5 | 6.7, 13.9, 14.9; 10.1, 6.2, 16.5; 6.6, 11.8, 15.1 | 329; 340; 332 |
| The same with stage timers, on later nodes | | 8.8, 2.5, 7.5; −0.8, 1.5, 11.9; 13.2, 8.9, 24.1 | 328; 337; 335 |
| With Pebble's level 0 threshold at 16 | | 13.9, 10.2, 8.9; 9.5, 11.0, 8.5; 16.8, −3.4, 15.1 | 330; 340; 325 |
| With records in Pebble's blob files | | 17.1, 8.3, 15.9; 0.3, 0.3, 8.3; 3.8, 5.7, 13.8 | 319; 283; 305 |

The target is met on a machine of the gateway's own, and in 9 of 18 runs on the devnet's. The guess that compactions caused
the slower later runs was wrong: they take 3% of the CPU time. Blob files saved about 9% of it, but no clear latency,
and were not adopted without a test over the seven days for which keys are kept. The rest of the profile is flat: system calls
17%, the scheduler 8 to 14%, signing 8%.

## Events

| Option | Why not |
| --- | --- |
| A Merkle path for each event | Proves presence, but not that none is missing |
| A hash chain of events in the header | A second commitment for every executor to compute |
| A stream that the node pushes | State per consumer on the node, and a second failover mechanism in the client |
| **Pull all outcomes of consecutive rounds** | Chosen. `outcomes_root` and the round numbers already exclude gaps |

Each page is an ordinary request, so it gets hedging and demotion. Up to 32 rounds are requested at once. The cost
is that a consumer downloads results that it does not need.
