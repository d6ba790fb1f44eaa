# A faulty proposer at a handover

## Problem

At full size, with the fault `rotate`, the slowest transactions of the merged tree took 1.6 to 2.2 s, mostly before they reached a
proposer. [tail.md](tail.md) has about 450 ms for that case. `simulate latency` did not show it at 100 tx/s, and at 1,000 tx/s only
in part: a slow proposer gave a maximum of 831 ms, against 405 in 042c8e2.

That simulation spreads the transactions over all hosts, and one useful alert of any host is enough. A real client sends all of them
to one near member. `simulate handover` does so too, and fails the old or the new proposer at six times around the activation.

## Causes and changes

| Cause | Change |
| --- | --- |
| **New in the merge.** A host alerted its oldest transactions. At a handover those are in certified rounds, so the seats ignored the alert, and the next one came 450 ms later in the trace | Such a transaction displaces no other. A seat that has seen the proposer's silence accepts it as its first alert |
| A successor without heartbeats was challenged only after an alert, and its challenger got the transactions after that | It is absent without an alert. The next seat gets the transactions and the last rounds in advance |
| Only the old members see that their proposer lies or is silent. The successor waited 400 ms more, unless it was one of them | Members wait 200 ms, and tell all hosts |
| The last round of a lying or dead proposer was submitted after 400 ms, and every new round waited for it | The new leader submits it at once |
| A host without a member's seat took the proposer for active until 400 ms after the last *finalization*, which can follow the crash by 700 ms | It counts from when it learned of the round |
| In an idle runtime, the first proposer had 400 ms after the alert, although the documents said 200 | 200 ms |
| **The client's own host was the slow node.** A forwarding check counted only if the proposer still had its role when it answered. Once the hedges have run out, the other transactions wait for the node's whole delay of 2 s | The receipt shows who proposed the round. Without hedges, all transactions move, at most every 5 s |
| The client took the new first seat for the proposer before it had a round, and sent its hedges there | It keeps the old proposer until then, and ranks that seat behind the other members |

## Simulator

`simulate handover --rate RATE`, eight seeds. In seed 2, and judging by equal results in seed 1, one node is both proposers. Each cell has the
slowest transaction of all runs in ms, and in parentheses the largest excess over the slowest one of the same seed without a fault, which takes
about 370 ms at 100 tx/s. The fault begins 0 or 150 ms after the activation.

| Proposer | 100 tx/s, before | After | 3 tx/s, before | After | 4,600 tx/s, four seeds, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| New, slow | 975 (597) | 610 (255) | 869 (571) | 576 (293) | 962 (617) | 575 (246) |
| New, lying | 769 (391) | 548 (181) | 685 (403) | 413 (130) | 767 (423) | 624 (295) |
| New, killed | 958 (583) | 644 (289) | 838 (556) | 540 (258) | 917 (582) | 647 (302) |
| New, paused | 934 (580) | 690 (335) | 862 (564) | 549 (267) | 917 (573) | 587 (258) |
| Old, slow | 975 (597) | 678 (298) | 869 (571) | 576 (293) | 962 (617) | 656 (295) |
| Old, lying | 769 (391) | 478 (100) | 685 (403) | 413 (130) | 767 (423) | 624 (295) |
| Old, killed | 958 (583) | 653 (289) | 838 (556) | 540 (258) | 917 (582) | 659 (302) |
| Old, paused | 934 (580) | 690 (335) | 862 (564) | 549 (267) | 917 (573) | 612 (258) |
| Any of them, from 300 ms before to 600 ms after | 1,233 (853) | 998 (619) | 948 (650) | 823 (556) | | |

The last row includes a proposer that dies in the middle of its term. That costs the 400 ms of silence, which were left alone: machines
that lose cores to their hosts would start takeovers under load. A new proposer that is faulty from the start has a median excess under 20 ms at 100 tx/s.

Each change by itself, as the slowest transaction at 100 tx/s with only that change removed:

| Without | Case | With, ms | Without, ms |
| --- | --- | --- | --- |
| The members' 200 ms and their report | Old, slow | 678 | 988 |
| The leader's submission | Old, lying | 478 | 762 |
| Counting from the newest round | New, killed 450 ms after the activation | 953 | 1,170 |
| 200 ms for the first message | New, paused, in an idle runtime (one seed) | 658 | 854 |
| Absence | New, killed (median) | 388 | 433 |
| The rules for certified transactions | New, slow | 610 | 621 |

The last two rules replace each other: either one repairs the wasted alert. Both stay, because seats of 6afa18a need the alert, and a
host without a seat cannot always tell which of its transactions are certified.

## Real processes

Four validators and 25 compute nodes with 7+5 committees shared four cores of a busy machine. The kernel had no `netem`, so a temporary
build delayed its connections by 15 ms each way between four sites, and by 35 ms to the validators. The median latency was 250 ms.
One client sent 500 tx/s, and a script failed one proposer 0 to 150 ms after each activation. The slowest transaction of each such handover, in ms:

| Proposer | Before | After |
| --- | --- | --- |
| New, slow | 808, 467 | 613, 426 |
| New, killed | 720, 631 | 464, 463 |
| New, paused | 459, 591 | 335, 456 |
| Old, slow | 861, 678 | 476, 654 |
| Old, lying | 776, 657 | 371, 477 |
| Old, killed | 718, 773, 741 | 454, 626, 538 |
| Old, paused | 930, 793 | 534, 579 |
| p99 of the run | 721 | 495 |

At 300 tx/s, the client's own host became slow at each of seven activations. One run each, so the middle row may be noise:

| Client | Slowest transaction: median and maximum of the seven, ms | p99 of the run, ms |
| --- | --- | --- |
| Before | 675, 742 | 616 |
| With the failover and the old proposer | 679, 809 | 655 |
| **Also the round's proposer from the receipt, and the first seat's rank** | 487, 652 | 494 |

So the failover gains nothing at that rate, where the hedges suffice. Only unit tests show it at work by itself.

With `rotate` and a client in each site, the machine's load of over 100 hid most differences. The p99 was 659 and 960 ms before, 730 and 943
with all changes but the last to the client, and 658 for 042c8e2. The slowest transactions were mostly those of a client whose host was the slow node. One took 2,339 ms,
while a stall of the whole machine had used up the client's hedges and its failover. So the 2 s of the full-size runs were reproduced only on a stalled machine.

## Tried and rejected

| Attempt | Result |
| --- | --- |
| Certified transactions are alerted as before, but last | More alerts counted at the seats. After a halt, 64% of the transactions were late instead of 61%; with the chosen rule 59% (12 seeds) |
| No alert at all for a certified transaction, as in 042c8e2 | 58%, but `TestTransactionInACertifiedRoundIsStillAlerted` requires one |
| Only consecutive rounds show the proposer's activity | A lazy host that had just got its first transaction saw a gap, and alerted without a fault |
| Any unfinalized round shows activity | The killed proposer's last round then hid its crash: an excess of 760 ms |
| The proposer answers a forwarding check at once | Not built, since it needs a new request. By arithmetic it would save a slow host's clients another 200 ms |

## The merged rules for alerts

A model read them against bug-K14.md, bug-K19.md, bug-later-alerts.md, bug-expired-alerts.md and bug-paced-account-without-link.md.
Their fixes are in place, with these findings besides the wasted alert:

- **Under engine 2, one host can still undo pacing.** The merged test passes only because its flood is below the pace. A larger one
  executes 1,600 transactions where the pace allows 200 (`TestOpenBugAlertsOfOneHostExceedThePaceUnderEngineVersion2`).
- The flood beyond the proposer's budget started no takeover, also when it was spread out to stay within the seats' eight accounts in 100 ms.
- An alerted transaction was never held in 6afa18a, and now waits up to 1 s. A seat retransmits after 1 to 1.4 s and judges after 3 s, so that fits.
  It is also why a sender gets 160 small alerts accepted instead of 200: its eight wait for a pause after which ten could run.
- After an outage, 24 proofs of equivocation were counted instead of 12 in a tenth of the seeds. The guess was that challengers had repeated
  their proposals. In the traced seed, the resumed proposer had done so in two rounds. A proof now counts once for each proposer, and not at all
  for a round before its term. None of 150 seeds exceeds 12.
- `takeover.txt` has the expectations of 042c8e2 again. `departure.txt` keeps the forwarding of 6afa18a without its immediate alert, which the announcement makes needless.

## Seeds

5,700 seeds passed on three successive states of this work. One of 400 under protocol 2 and engine 2 failed the progress check: seed 9146 has five
members that withhold batches, epochs of 1 s and batches of one transaction, and two transactions were left after 90 s. Its scenario fails
with 11 of 40 seeds both before and after these changes. Each new epoch can give the role to one of the five, and the backlog drains at about two rounds a second. [A later rule](slow-committee.md#epochs-shorter-than-the-timeout) fixed that.
