# Many subscribers: an index for each round, and polls in groups

## Problem

At 4,600 tx/s, 100 scoped subscribers raised the writers' p99 to 4 s, and 1,000 stopped the runtime
([baselines](many-clients-and-subscribers.md#subscribers)). Three costs multiplied:

- The host and every attesting seat parsed the JSON of every event for every subscriber.
- Each subscriber had an answer, with a quorum of its own, for nearly every round, also without an event.
- Each account had a budget, and nothing bounded their sum on a host.

The target is a p99 within 1.3 times that without subscribers, and a lag within 1 s.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Each seat signs one salted root for each window, over all scopes | A seat's cost would not depend on the subscribers. But an absence proof shows the tree's depth, and so the number of active scopes, unless the tree is padded. The account's roles need a proof too. Each host still fetches a quorum for each window, and each client still verifies it. Released clients gain nothing |
| One root over a host's subscribers, in a new format | Saves a Merkle path for each seat, and the query's signature. It needs a version gate, and two paths in three clients |
| The host pushes a stream | Saves a request for each answer. It keeps state for each subscriber, and needs its own failover and flow control |
| The same answers, from an index, for polls that the host holds and groups | Chosen. A seat already signs up to 256 answers at once. Answers keep their bytes, so released seats can be part of a quorum, and released clients gain |

## Decisions

**The index holds encoded parts.** An answer is a concatenation of an outcome's head and its visible events, found by role and by signer.
`BenchmarkPoll` takes 4 µs for two of 920 events in ten rounds, where a scan takes 1,370 µs. All 920 take 85 µs, and took 370 µs before the
buffer doubled its size at each growth. A test compares the bytes with those of the scan, including where a page ends.

**A poll is held until it has an item.** The 800 ms are what released clients tolerate: they hedge a poll after 1,250 ms. A released Go client that knows a
later round, because it also writes, hedges after at most 250 ms. It is therefore answered at once, and gains only the index.

**One goroutine serves a runtime's polls.** A goroutine for each poll would wake hundreds at once, in front of the round's own work. A minimum of 25 ms between
groups was dropped before any run: 2,000 polls of one account would have pushed everybody's turn beyond that hedge.

**The host verifies a poll's signature, and the seats do not.** It would be most of a seat's work for a poll, and the record of the queries' rounds would be
full after 90 s. Charging unverified polls to the account's usual budget would let two lying hosts impose its surcharge of 64 times on any account. So
they have a budget of their own, beyond which the seat verifies signatures again.

**The node's budget has a share for bulk queries.** With a single queue, 100 late subscribers would put their pages before every live poll.
A surcharge on each account, as at a seat, is no bound for 10,000 accounts.

## Measurements

One `claims` runtime, 1,000 accounts under Zipf's law, and 1,000 scoped subscribers. Four validators, three hosts with 2+1 seats and both generators share
four cores of a busy machine. Each run takes 20 s, and the histories of all rows below are correct. The subscribers ran in a second process at the lowest
priority. In the writers' process, their heap's garbage collection gave a send lag of 0.6 to 1 s, and a p99 of 1,530 and 1,920 ms.

| tx/s | Hosts' code | Subscribers | Writers' p99, ms | Lag p50, ms | Lag p99, ms | Hosts' cores | Idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,600 | All | 0 | 104, 109, 289, 104 | | | 0.8 to 1.0 | 1.9 to 2.2 |
| 4,600 | All | 1,000 | 176, 255, 234, 179 | 194 to 252 | 464, 817, 1,540, 927 | 1.5 to 1.9 | 0.6 to 0.9 |
| 4,600 | Index, no groups | 1,000 | 399 | 442 | 1,320 | 2.1 | 0.2 |
| 4,600 | Groups, no cached index | 1,000 | 2,490 | 6,520 | All unfinished | 3.2 | 0 |
| 1,000 | All | 0 | 145 | | | 0.4 | 1.1 |
| 1,000 | All | 1,000 | 119 | 136 | 263 | 1.1 | 1.8 |

The first two rows alternated. **On these four cores the ratio is about 1.7 to 2.3, which misses the target.** The subscribers add 0.7 to 1.0 cores on the hosts
and 0.75 in their own process, so the machine is 80% busy, and each of two hosts serves 500 of them. A production runtime spreads them over about 14 members.

| Further single runs | Result |
| --- | --- |
| 9+6 of 25 hosts, 500 tx/s, 200 subscribers | Lag p99 321 ms. With epochs of 10 s, 349 ms, and 1,190 ms in a run whose writers' p99 was 552 ms |
| 4,600 tx/s, 500 subscribers, of which 103 start 10 s late and 59 stall | The late ones catch up in 1.3 s, at most 3.0 s. Lag p99 491 ms |
| 3+2 of 6 hosts, 2,000 tx/s, 300 subscribers; two hosts in turn drop events, and a third is killed | Lag p99 281 ms. `maren events` of 6afa18a and of this version print the same 5,473 events |
| 40 accounts and 300 subscribers: 70,000 events delivered a second | Writers' p99 188 ms, lag p99 445 ms, 1.4 cores on the hosts |
| 40 accounts and 1,000 subscribers: 230,000 events a second | The four cores are saturated. The p99 is 885 ms, and 128 subscribers stay unfinished. This was before the change of the buffer |

Two other runs, one of them without subscribers, stalled for 12 and 30 s while the machine's load average was about 2,000. Their histories are inconclusive.

## The limit, and what sets it

The number of answers sets it, and no longer that of transactions. A subscriber gets 1.2 to 5 a second, and these 1,000 about 2,300. Each costs the hosts together
0.3 to 0.4 ms on this machine, and the client about as much. In a host's profile no part dominates: its evaluation and signature check are about a quarter, its work as a
seat a sixth, and the rest is gRPC, system calls and garbage collection. A seat spends about 25 µs on a poll.

By extrapolation, a host's single goroutine serves about 3,000 subscribers of a runtime. Every attesting seat evaluates the polls of all hosts, so
a runtime with 2-core seats, whose budget is one core, ends at about 15,000. Neither was reached in a run.

## What remains

- A seat's cost is still subscribers times answers. Only the root over all scopes would remove that.
- Groups save requests only if subscribers share a host. 1,000 subscribers of 30 runtimes have about two to a host, so most answers still cost a request to each seat of
  a quorum. Clients of one site could prefer the same host for polls.
- A client verifies a block for each answer, although a quorum attests the round anyway.
- A subscriber that is alone in rounds older than the cache makes a quorum parse all their events, within the bulk share.
- An auditor's stream still has a request for each round. The host loads and hashes a round once for all of them.
- These runs had no delay between sites.
