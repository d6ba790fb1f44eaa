# An honest proposer on a slow machine

## Problem

On virtual machines that lose cores to their hypervisor, the worst runtime was nearly always one whose proposer had such a
machine for a whole epoch. In one run of 042c8e2 its p99 was 1,660 ms, and the median runtime's 535. The seats' complaints need 15 s and a
factor of three in the whole wait, so they never acted. [An earlier rule](tail.md#a-proposer-that-is-slower-than-its-voters), in which the proposer
timed its voters, never triggered: a starved node reads the votes late too.

## The signal

The timelines of that run give each proposer's execution time beside the median of its voters', as means over a term:

| Terms, by mean latency | Own, ms | Voters', ms |
| --- | --- | --- |
| The twelve slowest of 160 | 4.8 to 68 | 1.3 to 8.5 |
| Every eighth of those after the first 24 | 0.6 to 8.0 | 1.0 to 7.5 |

The guess was that execution would say nothing in a quiet runtime, whose rounds take 1 ms. It does, because the job waits for a
thread at both ends. A proposer that was 9 ms late there also got its blocks 70 ms late.

## Options

Each rule was replayed on those timelines. It adds up the time by which the proposer exceeds a multiple of its voters' time.

| Voter, by rank | Factor, allowance | Cap for a round, threshold | Of the 12 worst terms by p99 | Of the next 68 | Of the best 80 |
| --- | --- | --- | --- | --- | --- |
| Median | 2, 2 ms | 50, 100 ms | 10 | 6 | 1 |
| Two thirds | 2, 2 ms | 100, 200 ms | 10, after up to 8.6 s | 4 | 1 |
| **Two thirds** | **2, 2 ms** | **40, 80 ms** | 10, after 0.1 to 5.6 s | 6 | 1 |
| Two thirds | 2, 1 ms | 30, 60 ms | 10 | 10 | 2 |
| Two thirds | 1.5, 2 ms | 30, 60 ms | 10 | 10 | 3 |

The rank of two thirds costs nothing against the median, and needs more false reports. The cap keeps one garbage collection from
deciding: [proposers that resigned when cold or briefly busy](progress-rules.md) once caused most of the tail. A cold committee is cold
as a whole, so the comparison with the voters excuses it.

| Not built | Reason |
| --- | --- |
| The seats depose the proposer on the reported times | It gives faulty seats a new power. A withdrawal is voluntary, and the old rules still bound a proposer that does not withdraw |
| The fastest voter succeeds | A faulty one would report the shortest time |
| Two withdrawals in an epoch | An epoch can last a day. A doubling interval allows 14 in that time |
| The time as a field of `Vote` | Votes are also evidence in the ledger, whose verdicts must not change |

## When the role is what is slow

The first version failed `TestBacklogOfAHaltDrainsUnderLoad`, whose hosts have one core. There every proposer is three to four times slower than
its voters, because it also admits the transactions and reads the votes. The role went through four members in 2.5 s, and each
withdrawal under a backlog made the successor admit it again.

| Five seeds of that test | Share of transactions over 2 s | Withdrawals |
| --- | --- | --- |
| No rule | 0.60 to 0.65 | 0 |
| The first version | 0.61 to 0.87 | Up to 7 |
| Full rounds do not count | 0.60 to 0.89 | Up to 6 |
| Full rounds count half | 0.60 to 0.87 | Up to 4 |
| A successor that was much faster as a voter stays for 10 s | 0.61 to 0.88 | Up to 4 |
| **That, and no withdrawal under a backlog** | 0.60 to 0.71 | Up to 1 |

So a proposer that falls behind within three rounds keeps its role. A saturated runtime needs a measure that the role does not distort.

## A second signal

Execution alone was a wrong guess for quiet runtimes. In a run of 300 s, one proposer with 140 tx/s stayed on a starved machine for
20 s, and gave the worst p99, 653 ms; the next runtime had 442. Its few transactions executed in time, while its messages and blocks were late.

So each member also times a round from its proposal to its proof. The proposer's time exceeds a voter's by the proposal's trip, which is at
most a quarter of it if the validators are spread like the hosts. Replayed on recorded runs, with moving means:

| Rule | Of the 12 worst terms by p97, in a run without withdrawals | Of those, within 1 s | Of the best half: that run, and four others |
| --- | --- | --- | --- |
| Execution only | 10 | 2 | 0; 1 or 2 |
| Also 1.25 times the voters' time plus 10 ms | 12 | 9 | 2; 1 to 7 |
| **Also 1.25 times plus 20 ms** | 12 | 8 | 0; 1 to 5 |
| Also 1.5 times plus 10 ms | 10 | 6 | 0; 1 or 2 |

That finds a slow link too, in under 2 s instead of 15. Without a fault, the simulator has no withdrawal at round trips of 30, 70 and 150 ms. At first a
proposer withdrew after one stall of 2.5 s, which every round in flight had reported. Rounds of over 1 s now give no sample.

## Gain by itself

The full-size figures are for the first version.

| Simulator, 7+5, one seed | Before: p50, p99 in ms | After |
| --- | --- | --- |
| The proposer's jobs take 200 ms for 10 s | 483, 684 | 302, 517 |
| The same for 1 s | 324, 631 | 309, 490 |
| Its CPU is eight times slower for 10 s | 371, 547 | 351, 509 |

At full size, in consecutive runs of 60 s on the same machines, measured on the proposers so that the generators' pauses do not count:
the slowest term's mean fell from 384 to 329 ms, and the worst p99 of the slowest terms from 1,039 to 632. On noisier machines the worst runtime's p99 at the clients
was 4,230 ms without the rule, and 624 and 1,220 with it. [The runs](merged-reference-runs.md) have the details.

## Under a backlog

In the first peak run, the worst runtime's proposer took 330 ms for a full round and its voters 124, and it kept the role for 5 s. The rule was replayed on four runs at full size,
two with a peak and two with a ramp. A trigger is *lasting* if the node stayed 1.5 times slower than the voters for the next 4 s, and *transient* below 1.1.

| Rule, by execution times only | Triggers | Lasting | Transient |
| --- | --- | --- | --- |
| Threshold 80 ms, cap 40 ms, also under a backlog | 178 | 46 | 86 |
| **Threshold 100 ms, cap 40 ms or the voters' time** | 117 | 37 | 53 |
| Also allow 1.5 times the ratio of earlier proposers | 109 | 35 | 49 |
| Also allow twice that ratio | 87 | 27 | 40 |

The last two rows should have excused the work of the role, which makes the busiest runtime's proposer 1.5 to 2 times slower than its voters. They select no better, and were not built.
So about half of the withdrawals still gain nothing. They cost little in most runtimes: a median latency of 441 ms in the 1.5 s before, and 416 in the 1.5 s after, during a ramp.

Simply dropping the exception for a backlog failed `TestBacklogOfAHaltDrainsUnderLoad` again:

| Rule | Share of transactions over 2 s |
| --- | --- |
| No withdrawal under a backlog | 0.69 |
| No exception | 0.93 |
| A factor that grows with the backlog | 0.95 |
| **That, and only a new round can cause a withdrawal** | 0.71 |

The guess had been the successor's admissions. The cause was an old verdict that fired when a wait of 10 s ended, in the middle of the halt. The growing factor was not measured without it again.
A long round is judged while it runs, since rounds of 8,192 transactions can take a starved machine seconds.

The next peak run had that rule, and its hot runtime lost 7 s at the site's return. Two proposers withdrew within 2 s, each under a backlog of some thousand transactions, and
each takeover left 0.8 s almost without throughput while the successor admitted them again. All three proposers were two to four times slower than their voters.

- The successor should have stayed for 10 s. It learned of a slow predecessor from that node's vote, which a proposer that withdraws during a round never sends. Now every successor stays,
  unless it was starved as a voter. That also removes the comparison with the leader.
- The backlog was counted in rounds of 8,192, and so as none. It now counts in units of 1,024.

The price: under a backlog of over 6,000 transactions, only a proposer that is five times slower withdraws, so the one of the first peak run might stay.

## Declining a term

A voter cannot compare itself with the proposer, which checks no signatures: healthy voters often took two or three times as long. Against the other voters, four of the six nodes that had been
at least 1.8 times slower in the 3 s before a handover were that slow as its proposer too. So commitments now state the voters' time. Only an epoch's first proposer declines, which bounds what a false time can do.

## The wait between withdrawals

It used to double for the whole epoch: 14 withdrawals in a day, after which a slow machine kept the role for hours. It now ends at 320 s, and halves for each quiet minute. The price is that two thirds of the voters,
if they lie, can cause about one withdrawal a minute.

## What remains

The two corrections for a backlog have not run at full size, and no run isolates the gain of declining. A successor that executes nothing has only its replays during the warm-up to judge by.

`TestProposerThatIsSlowForAMomentIsNotReplaced` required that 10 s of slow execution or of a slow link cause no takeover, which is the opposite of this
rule. Those three cases now last 250 ms, and keep their 10 s with voters that state no pace. `TestSlowProposerWithdraws` takes over the 10 s, and requires exactly one takeover, which follows a
withdrawal and no complaint. A proposer with an injected fault never withdraws, so the tests of the seats' own rules still reach them.
