# The busiest runtime in a peak

## Problem

In [the peak run](peaks-and-capacity-at-full-size.md#the-peak), the runtime with a fifth of the load set the worst p99. The guesses were that a successor's
admissions cost the second, that the proposer has the most work, and that too many seats execute. The timelines and profiles point elsewhere.
**The changes below have not run at full size.**

## What the last peak run shows

The rounds of over 200 transactions that took over 250 ms to a quorum, by the last voter that had finished before it:

| That voter | Rounds | Median start after the proposal, ms |
| --- | --- | --- |
| Had not executed the previous round, so it was called after a vote timeout | 143 | About 300 |
| Started in time, and was slow | 133 | About 50 |
| Started over 100 ms late | 58 | About 210 |

Spares were the two seats after the primaries. A quorum that already skips a seat, as every quorum does during a cut, had none.

Two withdrawals of busy runtimes left 340 and 360 ms between two rounds with more than 32 transactions. The successor's first four rounds held 42 and 58 transactions
in all. Its fifth held about 3,000, and one after a handover 6,242, which took the last needed voters 600 ms.

In the run of one runtime alone, the proposer used 64 s of CPU time and the busiest voters 57 to 75. Admission was 20% of that, and writing to connections 8%.

## The simulator

`simulate peak` runs 10,000 tx/s on 9+6 of 25 hosts for 3.5 s. An execution takes 39 µs for a transaction, times a log-normal factor with parts for the host, for periods of
0.7 s and for the task, fitted to that run. It has no model of bandwidth, and one host's work slows no other. With `--cut`, about a quarter of the seeds start with a takeover.

It showed one more cause. A successor that was behind the other voters proposed siblings of the rounds in flight. Those got their quorums and undid its
takeover, and three challengers then competed for at least 0.8 s.

## Changes

Each cell is the mean of the seeds' p99, in ms. A few seeds with very slow hosts dominate it, so **differences under about 50 ms are noise.**

| | Steady, 24 seeds | With a cut, 24 | Departure, 32 | Crash, 32 | Handover, 32 |
| --- | --- | --- | --- | --- | --- |
| Before | 513 | 622 | 561 | 1,167 | 585 |
| **After** | 474 | 466 | 452 | 1,049 | 526 |
| After, but a challenger does not wait for the rounds in flight | | | 486 | 1,049 | |
| After, but the backlog is one round | | | 454 | 1,099 | 537 |
| Executions of a round, before and after | 10.5, 11.7 | 13.3, 15.0 | 12.1, 13.3 | 12.3, 13.6 | 11.1, 12.1 |

| Change | Gain by itself |
| --- | --- |
| Two spares beyond the quorum, for 2 s after a late vote for a round of 256 transactions | Most of the above, for a tenth more executions. See the options below |
| A challenger finishes the proposer's rounds before it proposes, for at most its turn | The worst departure took 868 ms instead of 1,536 |
| The only challenger's batches after its first may be large | Four series of 12 or 16 seeds: −67, +32, +30 and −129 ms. Within the noise |
| A new leader's limit starts at 768 transactions, and grows by half | Eight series: −192 to +57 ms, six of them lower. Small at best |
| A vote's time includes its speculation | Not measured, since the simulator does not speculate |
| Proposals are compressed with S2 | See below |

A challenger's large batches go only to the seats that a quorum needs. That came after the last three columns were measured.

| Calls, with a cut and 55 µs for a transaction, 20 seeds | Mean p99 | Executions of a round |
| --- | --- | --- |
| Before | 1,210 | 16.0 |
| **Two spares beyond the quorum** | 812 | 17.1 |
| Four | 1,020 | 17.7 |
| No further spares, but a vote is late 30 ms and half an execution after half a quorum | 980 | 17.2 |
| The same with a whole execution | 964 | 17.0 |
| That, and two spares | 837 | 17.8 |

These rows gave rounds of every size the spares. The product does not, because a stall of the validators can make votes late in all runtimes at once.
At 4,000 tx/s and 30 µs, about the reference run's busiest runtime, 24 steady seeds have a p99 of 349 ms and 9.2 executions both before and after.

## Fewer bytes

With packets of 1,500 bytes and 0.1% loss, one-core hosts had a p99 of 900 to 2,900 ms at 2,300 tx/s. On a devnet with 5+2 of eight hosts and that rate of `claims`,
the proposer's connections sent 29.1, 35.8 and 29.5 MB in 10 s without compression, and 18.8, 18.9 and 19.2 with it. The second run had a stall. Its CPU time was 2.5 to 2.6 s
and 2.2 to 2.7 s, and all histories were correct. The effect on a lossy link was not measured. Round data, which the voters send, is not compressed.

## Not built

| Option | Reason |
| --- | --- |
| A relay in each region | The proposer's CPU time equals a voter's. One connection would still carry each batch between sites, and a slow relay would delay three votes. Not simulated |
| Fewer called seats | Late calls were the largest cause of slow rounds |
| Calling reserve seats for stragglers too | 892 instead of 889 ms in 16 seeds |
| A factor of three instead of five for a withdrawal under a backlog | All 20 seeds of the last table were unchanged, so the scenario does not test it |
| Handing the pool over | Hosts already forward their backlog in bulk. The successor had it after about one quorum's time |

## What stands in the way

- During a cut, a quorum needs up to 15 of 18 hosts. At the site's return the slowest of those took 170 µs for a transaction, which is more than the load allows.
  Only cheaper executions help there.
- In the same seconds, a commitment waited 450 ms for its block, and 15% of the quiet runtimes' transactions took over 900 ms too.
- A crash costs 400 ms of silence before anything else.
- On equal one-core hosts, the role itself makes each proposer slower than its voters, so it withdraws for no gain once its 10 s have passed.
  [That is fixed](saturated-proposer.md).
