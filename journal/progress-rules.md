# Progress rules

## Problem

Commit 0befe2f decided whether a proposer was faulty with one adaptive timer, which three rules restarted and
four more stretched. A proposer also resigned after 500 ms of slow rounds. Each rule had fixed one run, and together
they failed in both directions.

- Faulty seats could stop a runtime for a whole epoch in four ways: 16 empty rounds kept the pipeline full, which
  restarted the timers; two seats relayed each other's rounds, and each new term reset them; padding with one
  transaction each of new keys counted as fair; and a withheld commitment, submitted just before a challenger's, gave
  its proposer a new term.
- An honest proposer that was cold or briefly busy resigned, and its successor was just as cold. In reference runs,
  89 to 100% of the busiest runtime's slowest 1% lay near such a takeover.
- A proposer with 150 ms of delay on its link was never replaced.

## Choice

Package `liveness` has three states and fixed timeouts; docs/rounds.md gives the rules. A heartbeat separates "dead",
which must be detected in a fraction of a second, from "slow", which must not. The price is that a censoring or blocked
proposer now lasts 3 s.

## Rules that prototypes rejected

These ran in the simulator with 7+5 of 25 hosts, mostly on one seed.

| Rule | Result |
| --- | --- |
| An alerted transaction must appear within K rounds | K = 20 never replaced a proposer that delayed everything by 5 s. K = 4 or 8 gave 16 or 3 takeovers when the validators paused for 3 s |
| Full rounds excuse an omission for at most 5 s | 255 takeover attempts at three times the capacity, with no faulty node |
| One adaptive timeout | 30 attempts in six seeds when all nodes were four times slower for 2 s |
| Any finalized round gives its proposer a new term | Withheld commitments: nothing executed in 50 s |
| Only seats that report the stall get turns | Two faulty seats reported early and passed the role between them. Lost reports deadlocked 4 of 4 seeds |
| A lower bound on round time, alone | After an outage of 150 s, 4 of 4 seeds never resumed, because a leader kept its last proposal. Members now abandon a round at half the bound |

## What changed while building it

| First design | Problem | Now |
| --- | --- | --- |
| Exclude a replaced proposer only if this seat saw the stall | With 3+2, two faulty seats need one honest vote. They stall only that seat, and all others see a new term every second | Any replacement while an alert is pending excludes |
| An excluded seat's turn directly follows the last | It needs no time to execute, so it could outrun an honest challenger whose round takes over 250 ms | It waits another 3 s |
| Vote up to 32 rounds above the finalized one | A proposer could withhold 32 commitments, and its successors would be blamed for them | 8 above the certified head, and those do not count against a successor |
| Fair means within one largest transaction | Fuel is known only after execution, so an honest scheduler can be off by more than a round at both ends of the count | Four rounds, in windows of eight. One window also bounds the memory |
| Alerts queue with forwarded transactions | At three times the capacity, admission was the bottleneck. Rounds were not full, alerts waited over 3 s, and the proposer was replaced | Alerts have their own stream and skip the admission queue |
| Alerts may use twice an account's quota | In a full pool, accounts without a role have a quota of zero. Their alert was refused, and the rounds counted as unfair (2 of about 2,000 seeds) | Alerts have a budget of their own. Scheduled ones do not count, since with slow validators they filled it (1 of 2,500 seeds) |
| Heartbeats only after an alert | A crash then costs the alert's delay plus 400 ms | Members get them whenever the runtime is busy. Votes and commitments postpone them, so a steady load sends few |
| 400 ms also for an epoch's first proposer | With one that delays everything by 2 s: p99 755 ms, against 498 before | 200 ms, counted from the activation: 444 ms. The two changes were measured together |

The first four came from argument, the next two and the last from the simulator.

## What a review found

| Rule | Problem | Now |
| --- | --- | --- |
| A challenger completes another leader's round, and gives up 5 s after executing it | A faulty challenger gave each member 16 different proposals, the limit, so none accepted another's. Times in the future made one more executable every 4 s. No commitment in 29 s, the length of the run | One timeout of 1.5 s for each round number |
| Jobs start in order of arrival | A faulty challenger repeated 16 invalid batches, each of which was executed again. No commitment in 29 s | The seat with the fewest executions goes first |
| Every alert counts, and every forwarded transaction is timed | The seats together hold more transactions without a role than the proposer's quota, which need not fill a round. With 10 to 30 large ones a second, 5 of 6 simulated runs started a takeover | Those are not timed, and any outcome of theirs excuses their alerts for 3 s: 0 of 6. A faulty proposer can now censor one such account with one transaction every 3 s, where it needed full rounds |
| An alert is repeated after 3.5 block intervals | With slow validators, a refused alert returned only after the 3 s | After 1 s at most |
| The bound gave each faulty proposer 6 s | Its predecessor's eight withheld rounds restart the timer, which gives it 27 s | The bound says so. Blaming the successor was rejected by argument: one withheld chain could then exclude several honest seats, and exclusions end once they cover all |

The simulator's adversary had found none of these.

## Slowness

| Option | Verdict |
| --- | --- |
| The proposer judges itself, over a longer window | It cannot tell its own slow link from a slow network, and a faulty one would not resign |
| Members time the transactions that they forward | Clients send to the proposer, so members often have none |
| Compare the round's time with its arrival | Needs synchronized clocks |
| Replace any proposer above an absolute threshold | A uniformly slow network would change proposers for ever |
| **Probes, plus the timing of forwarded transactions, and a quorum of complaints** | Chosen. About 44 small messages every 2 s in a busy 7+5 committee |

Only the last was built. On a devnet, a proposer with 500 ms of delay was replaced after 17 and 20 s in two runs,
and one with 150 ms after 18 s.

## Results

`simulate latency --duration 64s --epoch 15s --rate 100`, one seed, with a fault in every epoch. The p99 in ms:

| Case | Old rules | New rules, with reserve seats |
| --- | --- | --- |
| `one-epoch` | 410 | 418 |
| `no-fault` | 418 | 417 |
| `wrong-root-member` | 422 | 420 |
| `slow-member` | 416 | 416 |
| `wrong-root-proposer` | 423 | 412 |
| `slow-proposer` | 498 | 446 |
| `equivocate-proposer` | 526 | 2958 |
| `censor-proposer` | 885 | 3465 |
| `slow-five-seats` | 1527 | 1643 |
| `kill-proposer` | 661 | 626 |
| `kill-primary` | 419 | 413 |
| `kill-site` | 418 | 595 |

A proposer that censors or equivocates while it sends heartbeats is the clear loss: it now uses its 3 s in every epoch.

On real nodes, one runtime got 6,000 tx/s for 15 s on 8 cores whose load average from other work was 80. Commit 0befe2f
replaced its proposer three times and called 107 backups; the new rules replaced none and called 18. That is one run
each, so only the counts mean anything. After three of five seats were paused for 75 s, the next call took 0.6 s.

## Does the simulator guard it?

Its adversary holds the keys of the faulty seats and draws a strategy from the seed. Uniform choices would never
sustain an attack, so a strategy fixes most of them. With one fix removed at a time, generated seeds failed as follows.
The seeds change with the generator; `TestKnownAttacksHoldUpNoAccount` keeps each attack as a fixed scenario.

| Fix removed | First failing seed |
| --- | --- |
| A full pipeline excuses no omission | 235 |
| Votes follow the signer, and any replacement excludes | 260 |
| Accounts without a role count as one | 127 |
| An excluded seat's round gives no term | 100 |
| The lower bound on round time | 278, after that attack was made three times as likely |

A wrong guess: two removals at first went unnoticed. The adversary answered no probes, so the slowness rule replaced
it after 15 s and hid them.
