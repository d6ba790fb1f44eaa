# Measuring many clients, accounts, subscribers and runtimes

Every earlier figure came from one multiplexed client in each generator, 40 members and no subscriber. A stress test of 6afa18a found
collapses beyond that, but its programs kept no history. `maren load` now has these dimensions, and the checker covers them.
[docs/load.md](../docs/load.md#many-clients-and-subscribers) is the manual. Nothing in the product changed.

## Decisions

| Question | Choice | The alternative, and why not |
| --- | --- | --- |
| Which part sends an account's requests? | As before, a pseudorandom one. Each part spreads all accounts over its share of the clients | One part for each account is closer to real programs, but the busiest of 40 accounts would put 23% of the load on one generator |
| Which accounts share a client? | Those of the same runtimes | With the index modulo the count, a client can use more than two runtimes, and then reads the routing rows of all |
| How does a client connect? | With a read | A transaction would also warm the path to the proposer, but one that is late leaves a gap in a recorded round |
| What is a reconnection? | New clients, with no routing table, replace the old ones | Closing sockets is milder, and the client has no call for it |
| What does a subscriber record? | A count and an order-dependent hash for each 5 s. The replay folds each event into the hashes of its readers, which it finds by role | 100 subscribers received 378,000 events in 20 s, six times the history's other lines |
| From when does lag count? | The round's time, on the proposer's clock | The generator's own receipt of the round needs no second clock, but one of 16 parts lacks receipts of many rounds |
| One `--gateway` for the whole trace? | One for each account | A gateway holds one key, and the model's roles belong to accounts |

The real-time rule for reads now holds for each client, which is all that a client promises. That for transactions still spans a part's clients.

## Baselines

Main from 64bbd60f to 99aeaeac. Four validators, three hosts with 2+1 seats and the generator share four cores of a busy machine, which is why the rate is 2,000 tx/s
and not 4,600. Each row is one run of 20 to 35 s. Cores are sums over the nodes, from CPU profiles of 10 s. No check found a violation. The runs marked *
are inconclusive, because their rounds have positions that only transactions with an unknown outcome can fill.

### Clients

One `claims` runtime with 10,000 accounts. The runs with a step had 500 tx/s for 15 s first.

| Clients | tx/s | p50, ms | p99, ms | Hosts' cores | Validators' cores | Generator's send lag p99, ms | Its memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2,000 | 62 | 124 | 0.75 | 0.34 | 5 | 0.6 |
| 1 | 2,000 after a step | 45 | 98 | | | 3 | 0.6 |
| 1,000 | 2,000 | 106 | 536 | 1.34 | 0.36 | 110 | 1.0 |
| 1,000 | 2,000 after a step | 92 | 234 | 1.25 | 0.39 | 61 | 1.0 |
| 2,000* | 2,000 after a step | 6,710 | Infinite | 1.12 | 0.61 | 7,210 | 2.4 |
| 3,000* | 2,000 | 9,710 | Infinite | 1.17 | 0.63 | 9,710 | 3.2 |
| 5,000, in two parts | 500 | 55 | 149 | 0.71 | 0.56 | 9 | 2 × 1.0 |

- With 1,000 clients, hosts pay 1.7 times as much for a transaction. `submitTransactions` takes 17%, system calls 12% and signatures 11%.
- **The collapse at 2,000 is that of the four shared cores, not a limit of the nodes.** The send lag shows it. It feeds itself: slow clients dial further hosts and
  validators. In another such run, 2,000 clients held 10,700 connections and 109,000 goroutines, and TLS handshakes were the top of the generator (19%)
  and of the validators (30%).
- 5,000 clients did not show the limit of 4,096 connections. Under Zipf's law many are idle at 500 tx/s, and a client connects to further hosts only from its second request on.
- When 1,000 clients reconnect at 1,000 tx/s, a second's p99 goes from 77 to 3,500 ms, and is normal after 7 s.

**The peak run's generators are probably too small.** Each of 16 would run 1,875 clients at 3,900 requests a second on four cores. Here 1,000 clients at
2,500 requests a second cost the generator about 1.1 cores with four validators. With 100, each client checks each of its blocks itself, at 0.34 ms
(`BenchmarkCheckBlock`), which adds up to 1.3 cores. That leaves little slack before the handshakes start, so try 32 generators, and watch the send lag.

### Subscribers

The same runtime at 2,000 tx/s, with one client. A tenth of the subscribers are auditors.

| Subscribers | Writers' p50, ms | p99, ms | Lag p50, ms | Lag p99, ms | Hosts' cores | In `attestation.Evaluate` |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 62 | 124 | | | 0.75 | |
| 100 | 98 | 224 | 61 | 254 | 1.72 | 42%, and 31% in `findStringField` |
| 1,000* | Infinite; 180 tx/s | Infinite | 3,480 | Infinite; 908 unfinished | 2.77, saturated | 60% |

Every seat still parses every event for every subscriber. With 1,000, attestations miss their 2 s, and the runtime gave no receipt for 7 s.

### Runtimes and accounts

2,000 tx/s with one client. Each host has every runtime, and each member one.

| Runtimes | Accounts | p50, ms | Worst p99, ms | Hosts' cores | Validators' cores |
| --- | --- | --- | --- | --- | --- |
| 4 | 3,200 | 52 | 115 | 0.93 | 0.40 |
| 40 | 150,000 | 131 | 495 | 1.94 | 0.50 |
| 160 | 3,200 | 15,400 | Infinite; 942 tx/s | 2.21 | 0.42 |

With 160 runtimes the cost is that of rounds: the driver's events take 24% of the hosts' time, delivering peer messages 18%, execution with its commit 14%, and
the round logs' syncs 8%. Some of these overlap.

With 150,000 accounts, generating the trace and `devnet up` with its grants took 24 s, and the setup, which repeats the grants, 20 s. The generator's
peak memory was 0.8 GB, of which 0.5 GB is its heap's headroom, and the check of 250,000 requests took 2.6 s and 0.8 GB.

### Gateways

With `--accounts 2` on the default devnet, two gateways carried 21,606 of 25,212 timed requests at 2,000 tx/s, and the history was correct. All on the same four
cores, the worst p99 was 1,180 ms with a send lag of 286 ms, which says nothing about a gateway's limit.

## Not measured

Any run at full size, stalled and late subscribers under load beyond 500 tx/s, subscribers through a gateway, and more than one source address.
