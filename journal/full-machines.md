# Serving clients on full machines

## Problem

The first whole peak run, with 30,000 clients and 1,000 subscribers, collapsed in the busiest runtime and in whichever was hot. In the step, the compute nodes took about 175 of
320 cores, and 10 to 20 threads of a machine waited for one. A busy node then gets about one core of its eight. The median voter of a hot runtime needed 35 to 145 µs of wall time for
a transaction, and the fastest 7 to 41. **None of the changes below has run at full size.**

These are the profiles of 16 compute nodes in that step, which include the busiest runtime's. Each sample counts once.

| Work | All 16, % | The two busiest voters, % |
| --- | --- | --- |
| Executing and replaying | 35 | 45, 37 |
| Attesting: requests and evaluations | 7 | 7, 8 |
| Attesting: indexes of events | 4 | 6, 4 |
| Attesting: the queries' signatures | 3 | 5, 4 |
| Collecting attestations | 4 | 3, 8 |
| Admitting clients' transactions; forwarded ones | 3; 4 | Under 4 |
| Sessions | 3 | 1, 3 |
| gRPC's and TLS's reads and writes | 12 | 9, 13 |
| Handshakes | 1 | 1 or less |

One proposer spent 22% on forwarded transactions. No part is large, but most are paid for each request, and not for each item in it.

## Decision

A node derives a *contention* from its machine's idle time: 0 at 35%, and 1 at 15%. The median machine is about half idle in the reference run, and by estimate 15% in the step.
The busiest tenth of the reference run's machines is within the ramp. With contention, a host makes larger groups. Nothing is refused that was served before, except bulk queries.

| Signal or lever | Verdict |
| --- | --- |
| A smaller budget for all queries | It would fail ordinary reads, and would not make them cheaper |
| The backlog of the node's own rounds | The cost is at the seats, but the hosts choose the groups. Quiet runtimes would save nothing for their busy neighbors |
| **The machine's idle time** | Chosen. It takes about 3 s to follow the step |

## What each change gains

The local runs have one `claims` runtime with 15 hosts and 9+6 seats, at 700 tx/s from 300 clients and 2,000 accounts, with 33 subscribers. They share four cores of a busy machine with
loops at the lowest priority, which leave no idle time. The figures are the hosts' CPU seconds in 10 s, from their profiles, in alternate runs. All histories were correct.

| Code | All | Execution | Attesting and collecting, without indexes | Indexes | Forwarded transactions | Sessions | Subscribers' lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 20.6, 18.4, 21.5 | 4.5, 4.2, 4.3 | 3.4, 2.9, 3.8 | 0.47, 0.48, 0.55 | 0.51, 0.53, 0.58 | 0.74, 0.71, 0.83 | 349, 308, 383 |
| Larger groups of reads and polls, and the cheaper index | 17.8, 17.7 | 3.9, 3.9 | 2.4, 2.5 | 0.28, 0.32 | 0.63, 0.53 | 0.84, 0.61 | 572, 567 |
| All changes | 18.2, 15.6, 18.9 | 4.2, 3.5, 4.3 | 2.8, 2.2, 2.8 | 0.16, 0.16, 0.32 | 0.21, 0.24, 0.25 | 0.67, 0.57, 0.63 | 608, 554, 584 |

The total falls by 13%. Execution, which these changes do not touch, fell by 8% too, through noise or other commits, so **relative to execution the gain is 6%.** A host of this runtime has
six scoped reads a second. One of the peak's busiest runtime has about 80, where groups save more.

| Change | Gain by itself | Cost |
| --- | --- | --- |
| After a request with several reads, 120 ms until the next instead of 40 | At 170 reads a second in virtual time, 112 requests to seats instead of 441 | Their median rose from 44 to 87 ms. Consecutive reads of one client never wait |
| A poll's turn every 500 ms instead of 200 | 2.5 times fewer answers to a busy stream, by construction | Up to 300 ms of lag |
| Twice the wait before further seats are asked | Not measured | A read that meets a silent seat takes longer |
| The index reads encoded outcomes in place, and reuses JSON decoders | `BenchmarkIndex`: 1.7 to 2.3 µs for an outcome instead of 4.0 to 5.0, and 5 allocations instead of 23 | |
| Answers are built in reused buffers | A large answer takes 91 to 107 µs instead of 148 to 167. A seat allocates none | |
| Admissions of 10 ms share a batch | The column for forwarded transactions. Members, with 50 transactions a second each, gained nothing | Up to 10 ms, twice |
| A proof is encoded once | `BenchmarkReceiptEncoding`: 2.1 µs and 1 KB for a receipt instead of 11.4 µs and 7 KB | |
| Bulk queries get 250 ms a second | The peak run has none. 50 late subscribers caught up in 1.3 s either way, and the last in 3.5 s instead of 2.1, in one run each | Slower exports by several accounts |
| An occasional client tolerates reads of 500 ms | Not measured. At the former 75 ms, the longer interval would have moved each reader from host to host | |

With 1,200 tx/s and 115 late subscribers, the four cores and the generator were saturated. The writers' p99 was 3,120 ms before, 2,720 without the smaller bulk share, and 4,580 with it, in one run each.
The generator's send lag exceeded a second in all three, so they show no difference either way.

## A slow member's clients

In both peak runs, the runtime with a slow member had a p99 of 2 s before the step. An occasional client may connect for a hedge after 1 s, but checked that only at its doubling
deadlines: with a usual latency of 150 ms, after 1.8 s. It then returned to the same member, and excluded it only at its third slow transaction. It now wakes at 1 s, and stays
with the member of its hedge. In the route's simulation, that leaves one slow transaction for each such client; it was not run on a network. An earlier hedge was not built: at a step in the
load, every client's latency doubles, and all would connect at once.

## Wrong guesses

- **That quiet runtimes make 13 rounds a second in the peak.** They do before the step. In it, blocks take 175 to 190 ms, and the timelines show 5.2 rounds a second for a quiet runtime and 290 for all,
  against 530 before. A round interval of 200 ms would save almost nothing, and would lose the alignment with blocks. The pacer is unchanged.
- **That the proofs were much of a client's cost.** Their encoding was 1% of the hosts' time.

## Not built

| Option | Reason |
| --- | --- |
| Only the host checks a point read's signature, as for polls | It would save about 2%, but a host could again make seats work in an account's name at every round ([K13](bug-K13.md)) |
| One stream for a host's requests to a seat | Headers, goroutines and their stacks are perhaps a third of a request, which is 1% of the peak by estimate. Released seats would need the calls too |
| The subscribers of a site prefer one host | Under 1% by estimate, once polls are rarer |
| Roles cached across rounds | 1.5%, for a cache whose staleness would be a leak |
| Fewer heartbeats | By calculation 0.3 cores in the peak, and 2.4 of 96 with 160 runtimes |
| An occasional client measures the regions one after another | It would halve the handshakes of its start, which took a quarter of a local generator's time, but take more calls to find a near host |

## What stands in the way

- Execution is a third of a busy node's time, and the rest is flat. The hot runtimes without attested reads collapsed too, with 16 to 25 hosts executing each round.
- The generators used 2.6 to 3.9 cores, and their send lag reached 211 ms at the p99.
- With 160 runtimes, the p99 of all transactions was 420 to 550 ms in every second but the first two and the two of the epoch change. There, a commitment waited 450 ms for its block
  instead of 180, and the first transaction of a batch 210 ms for it instead of 127.
