# Many clients through the gateway and the TypeScript client

[The Go client](many-clients.md) already serves tens of thousands of programs. This entry covers the other two interfaces. In all measurements a default devnet
(4 validators, 6 compute nodes), the callers and the gateway or relay shared four cores of a machine with a load average of 30 to 80. CPU times vary by 10%, and at
500 tx/s by 20%. Latencies say little.

## The gateway's CPU time

The target is 1.5 times a Go program's CPU time for the same calls. **It is missed.** `bench/interfaces -run cost-at-rate`, three alternating runs of 7 s, in µs for a
call. The Go rows include the benchmark's own timer and arguments, and the gateway's rows its start. The gateway takes no call without a key.

| Caller | 500 tx/s | 4,600 tx/s |
| --- | --- | --- |
| Go, no key | 423, 430, 352 | 108, 102, 103 |
| Go, timed key | 504, 467, 432 | 132, 114, 123 |
| Gateway, timed key, before | 1,110, 1,090, 838 | 273, 253, 256 |
| Gateway, timed key, after | 824, 766, 684 | 243, 235, 242 |
| Its ratio to Go with a key, before and after | 2.2, 1.6 | 2.1, 2.0 |
| Gateway, key without a time, unchanged | 1,118, 1,030, 908 | 289, 273, 269 |

| Change | Its own gain | Kept |
| --- | --- | --- |
| No write and no fsync before a call with a timed key | 25% at 500 tx/s, 8% at 4,600 | Yes |
| The client's pacing, since no fsync groups those calls any more | None: 246 against 239 µs, and 722 against 655 (one run) | No |
| One Pebble batch for all queued outcomes | None: 241, 228, 246 against 243, 235, 242 | No |
| `ScaleProcs` | None: 252, 243, 231 against 252, 240, 250 | No |
| Reading a record on the caller's goroutine | About 4%, but a damaged table would block that caller for ever | No |
| Recycling Pebble's logs again, for keys without a time | 4 to 9%: 271, 265 against 299, 276 (25 s each) | No: erasure needs their deletion |

The first change weakens no key. The runtime replays a timed key for as long as the gateway would keep its record, and refuses it afterwards, so after a crash the
gateway is in the position of a second gateway. The outcome is still stored. So is a transaction that ends without one, which a repetition sends again.
A key without a time keeps its fsync: only the record refuses its use in another runtime, and protects it under engine versions 1 and 2.

What remains is flat. Of 218 µs at 4,600 tx/s, `net/http` takes 22% outside the handler, writing the answer 6%, decoding the request 5%, hashing the call a second
time 5%, and Pebble 8%. A Go call and a bare HTTP exchange (66 µs, [measured earlier](interface-cost.md)) already add up to 1.5 times. The target therefore needs
several calls in one HTTP request, which would be a new route, and would not help callers with one call each.

## 10,000 HTTP connections

The earlier p99 of 4 s came from a closed loop: 10,000 callers at 6,000 tx/s wait 1.7 s on average. These runs use an open loop, one run each
(`-run connections,reconnection`). For the reconnection the gateway is killed for 3 s. The final balance shows that each call executed once.

| Run | Result | Peak RSS, MiB |
| --- | --- | --- |
| 4,600 tx/s, keys without a time | p99 645 ms; 301 µs | 681 |
| 4,600 tx/s, timed keys | p99 317 ms; 233 µs | 645 |
| Reconnection at 4,600 tx/s, timed keys | No call over 1 s from 7.8 s after the restart | 765 |
| The same, keys without a time | From 23 s after it | 1,027 |
| The same at 2,300 tx/s | From 4.5 s after it | 744 |

The limit is the rate at which the backlog drains. At 4,600 tx/s the four cores probably had little to spare; their idle time was not recorded. A gateway accepts
connections up to half of its file descriptors, and at most 20,480.

## The TypeScript client

It now follows Go's rules for its routing table, excerpts and occasional use. `scripts/measure-clients.ts` runs real clients with one call in 10 s each, in three processes
behind one relay. A relay holds one connection to each node that is asked, so the nodes that a client asks are the connections that its own relay would hold. One run each:

| Run | Version | Nodes for each client | Validator calls for each client | Latency under 1 s after the restart |
| --- | --- | --- | --- | --- |
| 900 clients, 20 s | Before | 2.8 | 5.0 | |
| | After | 1.3 | 0 | |
| 1,500 clients, 45 s, relay killed for 10 s | Before | 6.0 | 10.1 | After 10 s |
| | After | 1.4 | 0 | After 3 s |
| 3,000 clients, the same | After | 2.1 | 0 | After 12 s |

No call failed. With 3,000 the three event loops were saturated, at 9 ms of CPU time for each call with its share of starts, tables and retries. That, and not a node, is the limit found.
Clients behind one address also share a relay's 1,000 anonymous calls a second, and each takes one in 5 s: by calculation at most 5,000 active ones.

Before, each relay also made a validator call every 2 s, even when idle. It now renews its registry only while calls arrive, at the node that they name.

| Question | Choice | The alternative, and why not |
| --- | --- | --- |
| What does a refused connection to the relay mean? | Nothing about the node | It demoted every host in turn, and sent the table's refresh to the validators. That was most of the reconnection's cost |
| How does a client leave a member that withholds? | It keeps the next member after any hedge | Go's test through the proposer needs more state. A stall now moves a client to the member that its hedge has connected anyway |
| Does it find a near member, or avoid a crowded one? | No | It would measure through the relay, and connect to each region. A distant member costs about one more trip between sites |

A relay closes a connection after 15 s without a call, so a client that calls more rarely pays for a handshake each time.

## A hang that was not reproduced

`TestTypeScriptClientToleratesFaults` once did not end, in a run in which the validators stalled for about 4 s. Its output was lost. With that version of the client, all of these ended:
six concurrent runs with a pause of 4 s in every 11 s, two runs with two to four validators paused 80 to 90% of the time, and 20 runs of the scan cases with one pause at staggered offsets.
Reading the client showed no loop without a deadline. The cause is unknown. The test now kills a script after 8 minutes, and prints the cases that it has finished.

Under such pauses two cases fail, because they need a block of the last one or two seconds: the one with a clock that is behind, and the one with three stale validators.
A third failed because hosts that wait 3 s for a block send a client to the validators. Its hosts now replay one answer.
