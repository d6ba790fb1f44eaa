# Recovery on saturated hosts

## Problem

[A check of the promises](independent-checks-promises.md) on 4-core hosts left three faults: a backlog took about
a minute to drain, a faulty proposer then stalled its runtime for up to 6.4 s, and a restart took up to 19 s.
A run at 60,000 tx/s had also [collapsed after one takeover](full-scale.md#the-300-s-runs).

Traces of a 7+5 committee on three cores showed one cause in several places. The timers that detect a faulty
member also run out when every member is slow, and each reaction takes more of the CPU time that is short.

| | Before | Now, while a node's rounds take two batch intervals or more |
| --- | --- | --- |
| Q | The rounds queued ahead of an alerted transaction outlasted its stall timer, so a working proposer was replaced | Each of those rounds restarts the timer |
| E | A challenger's small batches shortened the estimated round time, and idle backups had no estimate | Those batches are no samples, and replays of full rounds are |
| V | Every primary missed the vote timeout, so all twelve seats executed | The timeout starts once half a quorum has voted |
| R | Every host repeated its overdue transactions each 100 ms | Every four round times |
| F | Four messages that waited for admission blocked a peer's stream, and its votes | Forwarded transactions have their own queue, at any load |

## What each rule gains

`bench/backlog.sh` pauses the validators for 10 s of a 20 s load. The figure is the time until the last receipt,
so 20 s is the floor. Eight variants ran side by side on separate cores of a 32-core virtual machine, and changed
cores between runs. That machine's speed varied widely, so compare only figures in the same position.

| Rules | Three cores, 2,500 tx/s | One core, 900 tx/s |
| --- | --- | --- |
| None | 34, 31, 29, 27, 25 | 40, 25, 54, 112, timeout |
| Q | 34, 29, 30, 27, 27 | 37, 25, 43, 107, 80 |
| E | 35, 26, 28, 31, 26 | 36, 26, 40, 104, timeout |
| V | 32, 27, 28, 24, 29 | 44, 28, 60, timeout, 101 |
| R | 33, 30, 27, 27, 27 | 35, 25, 45, 88, 98 |
| F | 32, 26, 29, 27, 25 | 36, 29, 51, 97, 137 with an inconclusive history |
| E, V and F | 33, 25, 29, 24, 26 | |
| V, R and F | | 34, 23, 37, 82, 95 |
| All | 31, 29, 27, 26, 24 | 32, 26, 45, 63, 65 |

The timeout was 150 s. No rule gains much alone, and V alone looks harmful on one core. Nine more runs of each of
three variants on one core therefore decided whether it stays:

| Rules | Range | Median |
| --- | --- | --- |
| None | 26.1–40.2 | 32.4 |
| All but V | 25.8–30.4 | 29.5 |
| All | 25.0–30.2 | 27.6 |

All five were kept. The cost is that a saturated member waits longer for a proposer that really has failed. In the
simulator, over 12 seeds, the slowest receipt after a killed proposer averaged 1,093 ms before and 1,132 ms after,
and after a censoring one 1,499 and 1,613 ms. Those later figures include the [handover alert](full-scale.md#the-tail-at-a-handover).

## Restart

The replay applied and committed each of up to a minute's rounds, and so rebuilt the same pages many times.
It now reads only the write logs, merges up to 1,024 of them, and checks the last root before it commits.
Opening one crashed replica with 1,296 lost rounds took 1.2–1.4 s before and 0.5 s after, in three alternating runs.

## Wrong guesses

- A collapsed run seemed to make tens of thousands of tiny rounds. That number was the report's column of
  application errors. A winning challenger drops its limit of 32 transactions at once.
- Ignoring challengers' batches at any load slowed some takeovers in the simulator, hence the condition.
- The new queue first charged encoded sizes, and had its bound for each stream. Reviews found both: empty
  transactions take fifty times their encoding in memory, and a peer can open many streams.
