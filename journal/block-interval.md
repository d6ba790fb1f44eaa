# Choosing the block interval

Operators had to set `block_interval`: 40 ms for the lowest latency, and 170 to 220 ms for 60,000 to 100,000 tx/s, since a block
and its 40 rounds cost several seconds of CPU time across the network. Making blocks faster only made more of them.

## The signal

These options were compared by calculation, with the measured costs of the reference deployment, the devnet, and one node on each small machine.

| Signal | Verdict |
| --- | --- |
| Time spent waiting for a core, as in Linux's pressure files | Nodes waited twice as long as they ran while their machines were 20 to 50% idle, because they wake together. It would slow a network that has CPU time to spare |
| The validator's own CPU time for a block, as a share of the idle time | A validator alone on one core would choose the longest interval, with nobody to yield to |
| A fixed curve from utilization to interval | The same 200 ms would apply to four validators on one busy machine, whose blocks are cheap |
| The block's own duration, stretched in inverse proportion to the idle time | Chosen |

The constant 0.62 decides what the reference deployment spends on latency. It was derived for 120 cores of nodes at 20,000 tx/s. The
rule has no integrator, and a longer interval lowers utilization by too little to reverse itself, so the delay of several seconds causes
no oscillation. It sees only the validators' machines: compute nodes on machines of their own get no longer interval.

At first a cheap block was stretched from its real duration, about 15 ms on the devnet, so the devnet stayed at 40 ms even when saturated.
That was wrong, because the rounds follow the blocks: 200 tx/s took 4.0 of 8 cores there, and 2,000 took 4.5. The stretch now starts from 40 ms.

## Agreeing on it

| Question | Choice | Rejected |
| --- | --- | --- |
| How do the values travel? | In the keepalive of each direct link, 20 a second while a value is new | With votes they would pass through hubs, which could forge a whole region's. Ledger transactions would need a new rule and cause blocks |
| From when does the interval count? | The proposal's timestamp, at most half an interval before the own prevote | From each validator's own timer, the phases drift apart and no proposal can be predicted. From the commit, a pause would follow even a slow block |
| How does a light load avoid the wait? | Idle time is a credit of up to 1 s | Without any floor, the 100 blocks of a handover could pass in half a second |

The proposal's timestamp brought in the machines' clocks, which differed by up to about 26 ms. The period then varied from 75 to 117 ms (10th and 90th
percentile), and every runtime needed a margin for that. Validators now estimate each other's clocks from the precommits' timestamps.
In the next run, two thirds of 29 consecutive periods were between 82 and 95 ms. The median latency did not show it: 230 ms before and 227 after.

## Measurements

By itself, on twelve 4-core machines with 36 validators at 3,000 tx/s, in one run each:

| | Period, ms | p50, ms | Median runtime's p99, ms | Worst p99, ms | Cores of the nodes |
| --- | --- | --- | --- | --- | --- |
| No pause | About 90 | 277 | 590 | 669 | 23.7 |
| Adaptive | About 115 | 290 | 466 | 469 | 21.0 |

In two full-scale runs at 20,000 tx/s it settled at periods of 100 and 93 ms, with 118 and 113 cores. Without a pause the period was
about 75 ms, which would save an estimated 10 ms of the median for about 15 more cores. When 100,000 tx/s were offered, the period
reached 150 to 160 ms within about 5 s. The busiest runtime did not stay within 1 s there.

The devnet on one 8-core machine, in one run each, with that day's other changes:

| tx/s | 0befe2f: p50, p99 in ms; µs for a transaction | Stretched from 40 ms |
| --- | --- | --- |
| 2,000 | 73, 118; 2,030 | 56, 110; 1,942 |
| 4,000 | 96, 190; 1,368 | 65, 143; 1,131 |
| 10,000 | 219, 1,520; 772 | 152, 503; 658 |

## An idle network

600 idle nodes took 20 cores. An idle compute node spent 70% of its time in Go's scheduler, and the main cause was no timer of ours: Pebble
polls for compactions every 100 ms in each database. It is now woken by flushes.

With that and fewer tickers elsewhere, the nodes took 15.5 cores with epochs of 15 s, whose beacons cause about three blocks a second, and 8.0 with
daily epochs, in two samples on twenty 4-core machines. Validators took 4.6 to 4.9 of those. A longer idle interval would save more,
but validators of the first release time out after 1.6 s.

## A lower threshold

With committees of 9+6, the reference deployment was 43% idle and made a block every 131 ms, although one took about 90. The rule counts load twice, since
the duration that it stretches grows with the load too. A commitment then waited 166 ms instead of 121. The constant is now 0.45.

The next full-size run had a period of about 75 ms, a p50 of 215 ms instead of 285, and a worst p99 of 419 instead of 530. It held many other changes,
so the constant's own share is unknown. Its price shows in the validators: they took 37 cores instead of 36, although each block cost about 40% less.
**Cores and bytes are proportional to the rate of blocks, so this constant trades those targets against the latency.**
