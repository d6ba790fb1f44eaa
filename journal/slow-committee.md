# A committee that is slow as a whole

## Problem

With 1 s added to every host's fsync, 6afa18a finalized 3 of 50 tx/s: rounds outlasted the 3 s of the progress timeout, and each takeover added work.
[An adaptive timeout](progress-rules.md) had been rejected, because faulty members stretched it and a sudden load outran it.

## Options

| Option | Verdict |
| --- | --- |
| Double the timeout with each expiry | Not built. Consecutive faulty proposers would get 3, 6 and 12 s for doing nothing |
| Follow the rounds' latency | Rejected earlier, as above |
| **Four times the seat's own execution or save, up to 15 s** | Chosen. No message affects it, and work that still runs counts, so no load outruns it |

A faulty proposer can still send batches that keep the seats busy for seconds, and gains at most 12 s by that. Challengers' rounds do not count.

The timeout alone was not enough:

| Further cause | Change |
| --- | --- |
| Backups execute nothing, and challenged first | A replay counts four times |
| The proposer withdrew, because some other disk had been faster by chance | It allows twice its latest time to a quorum |
| The seats' complaints compared the proposer with their execution, without their save | Saves count |
| A save was timed from the previous one's end, which hides the wait of four pipelined ones | It is timed from its own execution's end |
| Executions of 4 s halved the batches down to one transaction, so the proposer omitted alerts | Halving ends once a quarter of the batch has taken over half as long |

## Results

Five hosts with 3+2 and 50 tx/s; strace delayed every fsync. One run each. The rate counts the answers of the last 30 of 45 s, so a long latency lowers it.

| Delay | Version | tx/s | Takeover attempts | Withdrawals |
| --- | --- | --- | --- | --- |
| 1 s | Before | 46.8 | 39 | 11 |
| | After | 46.5 | 0 | 0 |
| 2.5 s | Before | 10.4 | 32 | 9 |
| | After | 29.3 | 0 | 0 |

"Before" already had fewer fsyncs than 6afa18a.

In the simulator, with all hosts of 9+6 eight times slower and over twice their capacity for 20 s, eight seeds had 0 to 2 takeovers and 0 to 3 withdrawals. On one core, backups that
had only replayed small rounds made up to 16 attempts, which got no quorum. Rounds that take over 15 s still cause takeovers.

## Epochs shorter than the timeout

Seed 9146 of protocol 2 has five members that withhold their batches, epochs of 1 s and one transaction in a round. No timeout expired within an epoch, so each of their
terms was lost, and the backlog outlasted the check's 90 s. A node that has owed a round for 1 s at the end of its term is now suspected when it is elected again within a minute.

| 20 seeds of that scenario | Failed | Slowest transaction: median, maximum |
| --- | --- | --- |
| Before | 4 | 77 s, 96 s |
| After | 0 | 45 s, 51 s |
