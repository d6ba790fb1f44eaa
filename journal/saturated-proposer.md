# A proposer that its own duties saturate

## Problem

One `claims` runtime on 24 equal one-core hosts in four sites held 2,300 tx/s at a p99 of 268 ms and 4,600 at 933. Offered 7,000 to 9,200, it served 5,300,
with 2.6 s from a batch to its quorum, while its voters were 36% busy. The timelines show two causes.

- **Every proposer withdrew once its 10 s had passed.** It took 107 µs of wall time for a transaction and its voters 40, because it also admits and sends on its one core.
  Each change left 1 to 2 s almost without throughput.
- **The proposer's sending was the limit, and late votes tripled it.** A round of 4,249 transactions started after 0.5 to 1.3 s on the seats of the proposer's site,
  and after 1.7 to 2.1 s on the others. The near seats made half a quorum, so all others counted as unresponsive, and 23 seats got each batch instead of 8.

The guess had been that rounds grow too long to execute. Voters needed under 0.2 s for them.

## The simulator

`simulate peak --send-time 5us --transaction-time 35us --rate 6500 --count 8` uses equal one-core hosts. Each copy of a transaction costs its sender 5 µs, which is the
35 MB/s of that run. Connections take turns, and those within a site get four times as much. Without the variation of the tasks' speeds, a steady load of 9,000 tx/s never
escalated, and only the withdrawal after a handover showed.

Each cell is the mean of the seeds' p99 in ms, and then the executions of a round.

| | Steady | Handover | Departure | Crash | Withdrawals in a steady run |
| --- | --- | --- | --- | --- | --- |
| Before | 2,012; 12.4 | 2,413; 12.1 | 1,793; 13.5 | 2,110; 12.6 | 0.75 |
| A busy proposer keeps its role | 1,094; 11.5 | 1,357; 11.1 | 1,737; 13.1 | 2,077; 12.4 | 0 |
| **That, and large rounds get time for their transfer** | 748; 10.9 | 1,116; 10.2 | 1,613; 12.7 | 1,904; 11.9 | 0 |
| That, without the spares for large rounds | 763; 10.3 | 1,032; 9.8 | 1,654; 11.8 | 1,918; 11.6 | 0 |

The last row is within the noise, so the spares stay.

The first version gave every leader half of the elapsed time once half a quorum had voted. On contended machines with a site cut off (`--cut`, 32 steady seeds) that raised the mean
p99 from 464 to 509 ms, since the late voters there really are slow. Without that part the figure is 464 again, and the small hosts' 826 instead of 748. So only a busy leader gets it.

Most rounds at that rate hold fewer than 256 transactions, and their late votes still began the escalations. With 16 seeds:

| A busy leader | Steady | Handover |
| --- | --- | --- |
| As above | 782; 10.4 | 1,033; 10.2 |
| **Gives small rounds that time too** | 692; 10.2 | 924; 10.1 |
| That, and counts the bytes of all rounds in flight | 654; 9.9 | 1,002; 9.8 |
| That, and waits for a whole second until half a quorum has voted | 654; 9.9 | 1,001; 9.9 |

## When a successor is faster

| Option | Verdict |
| --- | --- |
| Compare with the node's own times as a voter | A machine that loses its cores during the term is the main case of the rule |
| Compare the process's CPU time with that of the machine's other processes | On these hosts the network's tunnel counts as other work, although the role causes it |
| **Compare the process's CPU time with the voters' numbers of cores** | Chosen. A process that gets over a quarter of them cannot gain much elsewhere. The starved proposers of the peak runs got 1.1 of 8 cores, and still withdraw |
| The same, and such a proposer never withdraws | It failed `TestSlowProposerWithdraws`, whose jobs really take 25 times the CPU time. The factor is now 12; the worst round of the real run had 9 |

The node first measured itself with each block. Generated seed 8484, which had failed before too, saturates an idle proposer between two blocks. The node now measures
after each step of the round machine, at most every 100 ms, and all of 1,500 generated scenarios from 7,000 on pass. A WebAssembly guest's CPU time is not counted.

With that, an estimate that decayed within 500 ms delayed a starved proposer's withdrawal beyond a second, and it now decays within 250. The slower one also changed the random draws of
`simulate cut --case proposer --duration 3s --leads 200ms`, where 2 of 60 seeds then took 1.6 and 1.8 s instead of at most 1.05. That was an older race, which seed 228 shows with the faster estimate too.
A member got the new epoch just after a takeover in the old one, and held the replaced proposer's silence against its successor. It left the old epoch, whose rounds then had no quorum for 0.8 s.
The silence now counts from the start of the term. Over 300 seeds, the slowest transaction fell from 1,751 to 1,010 ms, and the median of the slowest from 728 to 698.

A busy proposer behind a slow link now stays until the seats complain, after 15 s. False numbers of cores give two thirds of the voters nothing that false times do not.

## The pool's lock

A block profile of `bench/saturate.sh` at 56,000 tx/s, with the proposer as the only entry host, shows the round machine's lock held for 26% of the time, half of that for admissions.
The jobs' outcomes, results and sealed batches waited for it for 0.28 of 6 s. A separate lock for admissions could remove about half of that wait, which is 2% of the time, so it was not built.
