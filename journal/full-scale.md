# From the first full-scale run to the reference figures

All runs used 8-core AMD EPYC virtual machines whose traffic passes through user-space tunnels. A packet
costs about 100 µs of CPU there, and machines differ in speed by up to a factor of two. Each row is one
run, and runs on different sets of machines are only roughly comparable.

## The baseline

`bench/BASELINE` names 376db64.

| Run | Result |
| --- | --- |
| Default devnet, 2,000 tx/s, 60 s, 15 s epochs | Worst p99 112 ms, 2,397 µs of CPU per transaction |
| Default devnet, 5,000 tx/s, on four machines | Worst p99 103–344 ms |
| 16 validators and 40 compute nodes on one machine, 200 tx/s | Worst p99 2,280 ms |
| The same on eight machines 30 ms apart, 2,000 tx/s (80b20ec) | Worst p99 345 ms |
| Reference deployment with faults, 60 s | p50 369 ms, worst p99 1,930 ms |

## Steps at 20,000 tx/s

| Change | p50, ms | Worst p99, ms | Block interval, ms |
| --- | --- | --- | --- |
| First run, no faults, 40 s | 1,250 | 6,330 | 580 |
| Batches and retries follow the block interval; one log and hubs in [consensus](consensus-engine.md) | 362 | 1,070 | 130 |
| The same with faults, 60 s (the baseline) | 369 | 1,930 | 129 |
| Paced client writes, merged commits, fewer failed consensus rounds, data off a loop device; 50 s | 323 | 640 | 114 |
| The same with transparent huge pages | 328 | 811 | 112 |

**Fixed timers feed an overload.** In the first run, each runtime proposed every 40 ms whatever the
validators did, and every member resubmitted a commitment after 400 ms. Validators spent 37% of their
CPU admitting commitments. The timers now follow the block interval. The delay until finalization was
the obvious signal, but a proposer could raise it by submitting late; it cannot slow the blocks.

**One packet per transaction.** The busiest runtime took 2.7 s to get through a handover, while the old
proposer forwarded 4,600 transactions a second one at a time. A busy client session now writes every
8 ms.

**Consecutive rounds rewrite the same keys.** A commit now writes each key once, and the page cache
holds 128 MiB instead of 32.

The default devnet at 7,500 tx/s, on six machines, separates those two changes:

| Version | CPU per transaction, median (range), µs | Worst p99, median (range), ms |
| --- | --- | --- |
| Baseline | 981 (960–1,068) | 1,075 (581–1,740) |
| Paced writes | 887 (773–1,022) | 528 (175–1,310) |
| Merged commits and larger cache | 857 (742–961) | 383 (164–1,460) |

## What did not help

- `GOGC=400`: no change in CPU at 5,000 tx/s. Collection is only 4% of the profile.
- Transparent huge pages: 7% less CPU on compute nodes, and no lower latency.
- `GOMAXPROCS` of 2 or 3 saved up to a tenth of the CPU, within the spread between runs, and would cap
  the busiest runtime.
- Sending votes only to the proposer was dropped on paper. After the pacing, votes between members are
  about a fifth of a machine's packets, and stall detection depends on every member seeing them.

## A load generator that collapsed

Above 7,000 tx/s the generator fell to 4,900 tx/s and stayed there. A kernel-level profile showed 17% of
the whole machine in `runtime.adjustsudogs`: when thousands of goroutines wait for one mutex, shrinking
each one's stack walks the whole queue. The client now admits 64 goroutines at a time through a channel.

## At 40,000 tx/s

The first run gave p50 387 ms, but the two busiest runtimes had a p99 of 3.3 and 5.1 s. Serial execution
took 45 to 95 µs per transaction on the shared machines, against 25 µs on dedicated ones, so at
9,200 tx/s their primaries were busy up to 85% of the time. A member that fell behind went on executing
rounds that were already finalized. Three changes followed, measured only together: large batches
execute speculatively on several cores, a lagging member replays write logs, and a batch of 128
transactions does not wait for the block cadence.

They brought the worst p99 to 1,730–2,020 ms, which still misses the target; 30,000 tx/s gives 579 ms. At
40,000 the generator of the busiest shard, at 15,000 tx/s, also sent up to 163 ms late at p99. A higher
priority for the validators did not help at that rate, and gave 541 ms in one 50 s run at 20,000.

## The 300 s runs

Three runs of f01051e, on three sets of machines, gave a worst p99 of 931, 776 and 779 ms. Two of bc47b8f
gave 710 and 719 ms. On the default devnet at 5,000 tx/s, alternating with the baseline three times on
each of four machines, latency was the same (98–311 ms against 96–216) and CPU about 7% lower.

Not tried yet: a proposer that steps down when it is its committee's slowest executor, and several guest
threads for one WebAssembly runtime.
