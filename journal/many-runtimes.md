# Many runtimes

## Problem

A runtime with a few transactions for each block makes a round for each block. At full size, 20,000 tx/s over 160 runtimes had a worst p99 of 4,480 ms,
with 104 cores for the compute nodes instead of 65, and 45 for the validators. Between the onset of the load and the epoch change, the slowest transactions
of the one runtime that the report lists took about 520 ms. So the steady state was nearly good enough, and the failure was an overload that fed itself.

All local figures are from four cores of a machine that other work shared, with load averages above 30. Equal runs differ by a factor of two.

## What a round costs

Counters in the senders and `/proc` of 25 hosts with 9+6 seats, summed over all hosts and divided by the rounds. They include the blocks and one read for
four transactions. [The earlier entry](round-cost.md#what-a-round-costs) divides the first column by role.

| For each round | One runtime, 21 rounds/s | Eight runtimes, 3.5 rounds/s each |
| --- | --- | --- |
| CPU time, ms | 62 | 80 |
| Context switches | 767 | 922 |
| Read and write calls | 268, 159 | 311, 197 |
| KB written | 374 | 362 |
| Syncs, by design | 18, and one for each node and block | The same |
| Proposals, votes and commitments | 8, 22, 14 | 8, 22, 14 |
| Copies of the data, and requests for them | 16, 1 | 16, 6 |
| Heartbeats | 0 | 31 |
| Probes | 1 | 7 |

These shares are from profiles of the full-size run with 160 runtimes. The last column assumes 1,100 rounds a second, from its 6.6 blocks.

| Work | Share of its nodes, % | For each round, ms |
| --- | --- | --- |
| Hosts: executing and replaying, half of it for the state's tree | 20 | 19 |
| Hosts: receiving and handling peers' messages | 13 | 12 |
| Hosts: gRPC's and TLS's reads and writes | 12 | 11 |
| Hosts: the round log, with its syncs | 9 | 9 |
| Hosts: verifying the feed | 5 | 4 |
| 100 validators: a commitment's nine signatures | 14 | 6 |
| 100 validators: decoding and pooling it | 10 | 4 |
| 100 validators: applying it, and the state's root | 12 | 5 |

No part is large, so no saving makes up for four times the rounds. Epoch changes are cheap for the ledger: with 160 runtimes, the election's block takes 14 ms and the activation's 9.

## Fewer rounds

| Signal | Verdict |
| --- | --- |
| A longer block interval, as before | It reacts after seconds, sees only the validators' machines, and makes every transaction wait longer twice |
| Validators publish a round interval | Their preferences take 5 s to spread, which is close to oscillation by calculation |
| The round time beyond its minimum, times a factor | It multiplies the delay of the runtime with the slowest member, which sets the worst p99 |
| The proposer's own idle time | The machine that loses most cores would get the longest interval |
| **Each voter's idle time, sent with its vote** | Chosen. It arrives within a round, and a quantile ignores single machines and false reports |

The interval is proportional to busy time over idle time. It has no integrator, and by calculation its loop gain is 1.5 to 2. Paced rounds are not aligned with
blocks, which would make some wait two periods, and all need the machine at once.

`maren bench --runtimes 8 --compute-nodes 25 --committee 9+6 --rate 300`, which is about four times the full-size run's runtimes for each core:

| Code | Worst p99 of each run, ms | Cores of the hosts |
| --- | --- | --- |
| Before | 12,000; 415; 11,300 | 3.6; 2.4; 3.6 |
| The interval alone | 469; 4,890 | 2.2; 2.2 |
| And small batches wait for a late quorum | 294; 343 | 2.0; 2.1 |
| And for two open rounds or a late block | 879; 521; 280; 534 | 1.7; 1.8; 2.0; 2.0 |
| The same with half the interval | 330; 5,160 | 2.0; 2.8 |
| The same without an interval | 721; 583 | 2.8; 2.9 |

**The interval alone was too slow.** The idle time takes 2 s to follow a step, and each runtime first spends its allowance of 16 unbatched rounds. Waiting for
the runtime's own open rounds needs no measurement, and bounds the queue of every machine. With it, stopping all validators for 1.5 s raised the
peers' messages of those 4 s by 16%, and the worst p99 was 1,880 ms. That was not run on the earlier code.

The interval first began at three active runtimes. The default devnet has four, and its median at 2,000 tx/s rose from 80 to 106 and 152 ms on busy cores.
With only the waits it was 119 against 123, and at 10 tx/s 12 against 14.

## Escalation on a saturated machine

Once a few votes are late, the margin quorum calls every seat, and overdue transactions alert them all. A round then costs 140 to 245 ms, which keeps the
machine saturated at any interval. A node whose own interval exceeds 200 ms therefore waits longer before both. With two busy loops added to the four cores:

| | Backups called | Alerts | Cores of the hosts | Worst p99, ms |
| --- | --- | --- | --- | --- |
| Without the longer wait | 828; 532 | 144; 38 | 2.5; 2.2 | 4,880; 734 |
| With it | 142; 176 | 0; 5 | 1.6; 1.6 | 2,960; 670 |

The 2,960 ms came without escalation, and its cause was not found.

## The onset and the handover at full size

The interval alone was also run at full size, on machines without AVX-512, and was worse than nothing: a p50 of 415 ms and a worst p99 of 8,780. Steady windows
had about 600 ms, at 860 rounds a second. The timelines show the rest:

| Moment | Observation | Change |
| --- | --- | --- |
| The first 0.5 s | 2,031 rounds, each certified in about 68 ms. The next three blocks took 2 to 3 s each, with failed rounds of consensus | Three unfinalized small rounds for a runtime. Waiting for open quorums would not have helped, since those were fast |
| 0.5 s after the activation | 791 rounds instead of 440, because each new proposer had a full allowance and no interval | It begins with its own interval, and without an allowance |
| After each late block | 2,000 to 5,000 alerts a second. Every host that gets the alert of a certified transaction repeats it to all seats | On a node with many runtimes, that alert waits for 3 s |
| The same | Up to 13,000 submissions by members a second | None; they are proportional to the unfinalized rounds |

**These changes have not run at full size.** 240 random simulations with intervals of 1, 200 and 400 ms kept every promise. On one machine, with
all validators stopped for 1.5 s, the worst p99 was 1,800 ms with 8 alerts, against 9,220 ms and 1,567 before all changes, in one run each.

## 1,000 runtimes

12 hosts with 250 runtimes each, and committees of 2+1. At first no runtime was ready after 160 s, and a validator had grown to 10 GB.

| Cause | Change |
| --- | --- |
| A node cached 64 descriptors, and needs each runtime's with every state of the feed. It fetched them without end | It caches 768 |
| `GetRoundProofs` decoded a whole block for each call, with no bound on the calls | Recent blocks are in memory already, and four others are decoded at a time |
| Round 1 counted as overdue until it was applied, so each late heartbeat caused a challenge and a further round | It is overdue only until its quorum |
| The write-ahead files took 8 MiB of an idle replica's 8.1 | They begin at 128 KiB on such a node, and grow. With up to eight runtimes nothing changes, since growing would write 800 MB on a machine at the onset of the load |

Afterwards the sampled host served all its runtimes 27 s after the start. Idle, and through an epoch change, it took 0.08 cores, 180 to 250 MiB, 1,880 file descriptors
and 0.3 MiB of disk for each replica. A validator took 0.06 cores. A third of the host's time and half of the validator's go to the feed's proofs of two rows for each runtime.

**The limit.** `maren devnet wait`, which calls all 1,000 runtimes at once, still failed within 45 s on four cores, and the network did not recover meanwhile. A runtime with a pending transaction
sends ten heartbeats a second to each member, however few rounds it makes. By calculation those alone take four cores there.

Ending the heartbeats of round 1 at its quorum failed two simulations. The reserve seats do not learn of that quorum, so it was dropped.

## Streams

One stream for each peer would let one overloaded runtime delay all others, because a receiver applies its budgets by not reading. It would save no system call, since gRPC
already coalesces the streams of a connection. So runtimes share streams only beyond 16 for a peer. 32 peers with 256 shared runtimes then open at most 1,024 streams
instead of 16,384, which would take the receiver's whole budget of 512 MiB. A test sends for 256 runtimes to one peer over 32 streams.
Of 12 hosts that shared 256 runtimes, the sampled one served all after 14 s, and none logged a warning. 32 peers were not run.

## Signatures

A validator ended a batch of commitments at 128 signatures or more, and [the key tables](signature-batches.md) apply up to 128. Every full batch therefore used the
equation, which took 6% of the validators' time. Batches now end at 96. The gain was not measured.

## Not built

| Idea | Reason |
| --- | --- |
| One write-ahead log for a node's runtimes | Syncs take 3% of the hosts' time, and paced rounds rarely coincide. One damaged file would concern every runtime |
| One wake-up for each block | Delivering blocks to the replicas takes 2% |
| Compressing a round once | All compression takes 2.2%, of which the write-ahead log has about half. Without it, a group needs more pages |
| Fewer heartbeats between paced rounds | They are 30% of the messages, but a seat probes a region after 150 ms of silence. This is the largest remaining part |
| Members submit only the oldest late commitment | A proposer could then release its rounds one for each block |
