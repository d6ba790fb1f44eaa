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

The target was 5,000 tx/s with at most 10 ms added to p50. The benchmark sends through the gateway and directly at
the same time, so both see the same rounds. Three runs, each on one 8-core machine with the whole devnet:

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

## Events

| Option | Why not |
| --- | --- |
| A Merkle path for each event | Proves presence, but not that none is missing |
| A hash chain of events in the header | A second commitment for every executor to compute |
| A stream that the node pushes | State per consumer on the node, and a second failover mechanism in the client |
| **Pull all outcomes of consecutive rounds** | Chosen. `outcomes_root` and the round numbers already exclude gaps |

Each page is an ordinary request, so it gets hedging and demotion. Up to 32 rounds are requested at once. The cost
is that a consumer downloads results that it does not need.
