# Clients, subscribers, runtimes and machines at full size

## Questions for many machines

One machine cannot hold 100 validators beside 30,000 clients, and has no sites. So:

1. With 160 runtimes, what do hundreds of commitments cost a block, and what does a round cost its 25 hosts?
2. Do 30,000 connections and 1,000 subscribers change the p99, alone and in the peak run? How long does a reconnection of all take?
3. Which rate do 600 small machines with one node each hold, and what does growing to 1,000 cost under load?
4. What do packets of 1,500 bytes and 0.1% loss change? A network of 32 nodes answers that, and rehearses question 3.

## Method

[`bench/series`](../bench/README.md#many-machines) ran all of them with default settings, 9+6 committees and four sites 30 ms apart. Each letter is a new set of machines, and only rows
with one letter compare. "Steal" is the sum of the cores that the hosts lost to their hypervisors. Set d lacked AVX-512. A run marked * is invalid, because a generator's send lag
exceeded 50 ms at its p99 or 500 ms once. No history was incorrect; those marked † had an inconclusive shard, because of timeouts. Times are in ms, and ∞ means that over 1% timed out after 10 s.

The generators have 8 cores from set d on, because every simulated client verifies its own blocks.

## 160 runtimes

20,000 tx/s on the 40 reference hosts, for 45 to 50 s with one epoch change.

| Code | Set | Steal | p50 | Median p99 | Worst p99 | Cores of validators, compute nodes |
| --- | --- | --- | --- | --- | --- | --- |
| 18242347 * | a | 29 | 331 | 3,880 | 4,480 | 45, 104 |
| d456b641: [an interval between small rounds](many-runtimes.md) * | d | 14 | 415 | 6,030 | 8,780 | 54, 119 |
| 9b04ad23: at most three unfinalized small rounds, and later alerts | e | 17 | 309 | 574 | 751 | 47, 96 |
| **776c1a01**, for 110 s with two epoch changes | j | 48 | 348 | 674 | **999** | 39, 93 |

**The wrong guess was that the steady cost decides.** Windows without an event had a p99 of about 600 ms in all three runs. The first seconds of the load and the epoch change set the figure:
2,000 rounds in half a second filled the blocks, and a late block made every runtime alert its committee. An interval that follows the machine's load reacts too late for that.
The validators take hardly more cores than with 40 runtimes, because their blocks get longer: the mean wait for a proposal is 62 ms instead of 30.

## Clients and subscribers

One `claims` runtime on 25 hosts with a machine each, 100 validators, 10,000 accounts and 4,600 tx/s.

| Load | Code | Set | p50 | p99 | Hosts' cores |
| --- | --- | --- | --- | --- | --- |
| One client on each generator | d456b641 | d | 177 | 226 | 13 |
| The same, and 1,000 scoped subscribers, whose lag was 282 and 410 | d456b641 | d | 181 | 230 | 16 |
| 30,000 clients, in two windows of 20 s * | d456b641 | d | 197–203 | 314–329 | 29 |
| They all reconnect *† | d456b641 | d | 7,620 | ∞, and no recovery in 20 s | |
| 30,000 clients * | 9b04ad23 | e | 185–191 | 269–282 | 22 |
| They all reconnect * | 9b04ad23 | e | 197 | 2,160 in the worst second; normal after 3 s | |

The collapse was the generators', whose hosts stayed below 2.2 cores. It still showed a fault of the product: a client whose own process was late blamed its host, and dialed another, until each
held eight connections. [Such a client now waits](many-clients.md).

## The peak

A step from 10,000 to 50,000 tx/s with a moving fifth, and one site's hosts cut off for 20 s. None had preloaded state. The rows with clients have 150,000 accounts, 30,000 clients and 1,000 subscribers.

| Clients | Code | Set | Steal | Step, s | Goodput in it | p50 | Median p99 | Worst p99 | Subscribers' lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Yes *† | 9b04ad23 | e | 15 | 50 | 46,500 | 545 | 1,660 | ∞ | 3,400 |
| Yes *† | cbad612f: [cheaper readers on full machines](full-machines.md) | h | 48 | 50 | 46,800 | 548 | 2,680 | ∞ | 6,410 |
| Yes *† | **776c1a01** | j | 46 | 60 | 49,200 | 482 | 1,440 | **∞** in 2 runtimes; 10 within 1,000 | 2,330 |
| No * | **776c1a01** | j | 45 | 60 | 49,800 | 302 | 572 | **2,690**; 37 within 1,000 | |

Two further runs with clients gave no result, because a generator's process exited, and I returned the machines before reading its log. The cause is unknown; with 10 s more before the start it did not recur in two runs.

- **With clients, the machines are full.** One that I watched in the step had 8% idle time, and spent 1.1 cores on its network tunnel. The busiest runtime's voters got one core each, and spent about 30% of it on readers.
- **An occasional client of a slow member waits 1 s for its hedge.** One runtime with such a member had a p99 of over 2 s even at 10,000 tx/s, in all three runs. The last one had the fix of
  [the late hedge](full-machines.md), so that fix is not enough.
- Without clients, the busiest runtime no longer sets the figure: it had 1,070 ms. The worst one's slowest transactions waited for their batch during the cut, after a takeover.
- `claims` alone on set j * held 62,000 tx/s at a p99 of 544, and 75,000 at no more than 458 for 17 s. An epoch change then built a backlog that it did not clear, and the step's p99 is 2,210.

## Where the time goes

The reference run of 776c1a01 on set j, for 300 s and valid, with a steal of 55. I chose its twelve generators from 24 after a trial of 30 s, in which a step to 50,000 tx/s had a worst p99 of 2,080 *.
The median is 243 ms, against [a limit of about 125](merged-reference-runs.md#where-the-time-goes). The worst p99 is 581, in the busiest runtime; the second worst has 451 and the median one 399. The nodes take 100 cores.

[Before these changes](peaks-and-capacity-at-full-size.md), hosts with a similar steal had 245–250, 487–503, a median runtime's 417–427 and 107–109 cores. Those are other machines, and I did not alternate the two, so
neither the higher worst p99 nor the features' cost of at most 5% is established. Shorter runs had 609 (d456b641, set d) and 765 * (cbad612f, set h). A retention of 20 s on set h took 105 cores instead of 100, and wrote 33 MB/s instead of 21.
With 70 ms between sites, a valid run of 110 s on set j had a p50 of 376 and a worst p99 of 635.

| Stage of the busiest runtime | Mean, ms | p99, ms | Limit, ms | In the peak with clients: mean, p99 |
| --- | --- | --- | --- | --- |
| Admission to batch | 20 | 86 | 0 | 147, 761 |
| Batch to quorum | 70 | 169 | 33 | 462, 1,749 |
| Commitment to block | 136 | 246 | 78 | 259, 577 |
| Of a block: waiting for its proposal | 32 | 72 | 15 | 68, 177 |
| Of a block: both votes' quorums | 45 | | 30 | 61 |
| Block to answer | 8 | 57 | 1 | 59, 281 |

| Phase, median ms | Half | 90% | Last | Why the last are last |
| --- | --- | --- | --- | --- |
| Voters have executed a round, from its start | 23 | 37 | 49 | In 26%, the machine that lost most cores |
| Validators have stored a block, from the first one | 6 | 20 | 113 | Most often, in 8%, one on a machine that paused |
| Hosts have finalized a round, from its start | 200 | 536 | 681 | Lazy hosts, for which no client waits |

| A machine with 8 cores | Median | 90% | Highest |
| --- | --- | --- | --- |
| Cores computing | 3.1 | 3.5 | 3.7 |
| Cores lost to the hypervisor | 1.2 | 2.2 | 4.2 |
| Idle cores with disk I/O pending | 0.10 | 0.12 | 0.15 |
| Threads waiting for a core | 3.8 | 6.5 | 11.3 |
| Sent, and written, MB/s | 15, 22 | 17, 23 | 18, 24 |

The worst p99 comes from two windows around second 245. At that epoch change the busiest runtime's proposer was on the machine that lost most cores, and it was replaced. A proposer that is busy now
needs a factor of 12 to withdraw, which may have prolonged that; I did not test it.

## One node on each machine

Clusters of over 500 machines were not available, so **the 600 machines and the growth to 1,000 were not run.** A network of half the size kept the layout: 100 validators with two cores, and
252 compute nodes with one core and two of 20 runtimes each. It had the reference run's faults. Then 136 further machines each added a node beside a founding one, within 30 s. The code was 732afd85, the run is valid, and its history is correct.

| Seconds | tx/s | Of which the busiest runtime | p50 | Worst p99 |
| --- | --- | --- | --- | --- |
| 0–20 | 4,000 | 1,100 | 199 | 387 |
| 20–70 | 8,000 | 2,200 | 212 | 1,250 |
| 70–120 | 12,000 | 3,300 | 218 | 2,380 |
| 120–150 | 16,000 | 4,400 | 235 | 1,770 |
| 150–170 | 8,000 | | 207 | 431 |
| 170–230, while the nodes join | 8,000 | | 228 | 2,420 |
| 230–280, on 488 machines | 8,000 | | 214 | 463 |

- Every step was served in full. Over the whole run, 18 runtimes had a p99 below 460 ms, one had 932, and the busiest 2,020.
- **One core is too little for a proposer above about 2,000 tx/s.** The median machine was 24% busy. While nodes joined, the busiest runtime's proposer learned of its blocks 3 s late, and was replaced.
- 134 new nodes were ready after 7.7 s in the median, and 24 s at most. The other two belonged to operators that the faults had convicted, so they never became ready. `/readyz` did not name that cause.
- The validators took 32 cores, as on shared machines.

A rehearsal had one runtime on 24 hosts with one core, and 8 validators (18242347). Its two columns are different sets of machines.

| tx/s | p50, p99 with packets of 60,000 bytes | With 1,500 bytes and 0.1% loss between sites |
| --- | --- | --- |
| 1,200 | 170, 247 | 207, 343 |
| 2,300 | 183, 268 | 272–302, 893–2,860 |
| 4,600 | 328, 933 | |
| 7,000 and 9,200 | 5,300 tx/s were served | |

These machines send through a tunnel that takes their own core, at a cost for each packet. The proposer sends each batch to every called seat, so it fell behind and withdrew every 10 s.
[Compressed proposals](busiest-runtime-in-a-peak.md) came from this run.

## Messages

`message-load` sent 5,000 [messages](messages.md) a second for 25 s between two runtimes of the otherwise almost idle reference network (9b04ad23, set e). From the source's receipt to the destination's took 179 ms
in the median and 206 at the p99, and to the reply's 367 and 483.
