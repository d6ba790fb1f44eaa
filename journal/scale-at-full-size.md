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
