# A site that is cut off

## Problem

In the peak run, one of four sites drops all packets for 20 s, and an epoch changes meanwhile. With 9+6, a round then needs 11 to 15
of the 18 or 19 remaining hosts. `simulate cut` runs that with 25 hosts, 30 ms, blocks of 90 ms, a client in each site, and the CPU time of
12,000 tx/s on two cores. The validators stay healthy there, and transactions that were first sent to the lost site do not count, since
the client's timeout decides them. The cut lasts 3 or 6 s, so a returning host catches up faster than after 20 s.

## Causes and changes

| Seen in a trace | Change |
| --- | --- |
| A dead proposer cost 400 ms of silence, an alert, and 80 ms for each dead successor | Members probe its region once a heartbeat is 50 ms late. A lost region's proposer is absent, and its seats' turns take no time |
| A leader needed three vote timeouts, because one seat of the site had voted just before the cut | It probes the region of a late voter |
| The successor entered its epoch without knowing that the old proposer's site was gone | All seats probe that region at a handover that nobody has announced |
| A claim of seat 1 in the old epoch gave the dead seat 1 of the new one a turn of 250 ms | Claims end with their epoch |
| Five returning members reported their proposer's silence, which ended the handover. The returning successor then held the role for 570 ms while it caught up | A member that lacks finalized rounds reports nothing, and a node that is over 16 rounds behind sends no heartbeat and declines its term |
| Four members entered the new epoch during a takeover in the old one. Neither committee had 15 seats until the handover's timeout, and one transaction took 1,750 ms | Hosts follow as soon as the responsive others are no quorum: 905 ms |

At full size, two returning members still claimed their turns after a withdrawal, 140 rounds behind, and delayed the takeover by 400 ms. Their validators were behind too, so they could not know.
The other seats know: a seat that the quorums have skipped for 2 s now has a turn of no length. In the simulator, such a takeover takes under 200 ms instead of 560.

Transactions in a lost proposer's pool needed no change: the hosts that had forwarded them do so again to each challenger that claims its turn.

## Results

Times are in ms: the median and the maximum over the seeds. A stall is the longest time between two answers, and is about 175 without a fault,
when the slowest transaction takes about 405.

| Event | Seeds | Stall, before | After | Slowest transaction, before | After |
| --- | --- | --- | --- | --- | --- |
| The proposer's site is cut off | 40 | 527, 680 | 351, 452 | 852, 1,160 | 601, 710 |
| A site of neither proposer | 40 | 255, 406 | 249, 389 | 482, 774 | 466, 581 |
| A handover to a proposer in the lost site | 40 | 179, 217 | 169, 199 | 416, 552 | 403, 444 |
| That site returns 3 s after the handover | 40 | 175, 196 | 173, 201 | 398, 454 | 405, 452 |
| It returns 100 ms after the activation | 20 | 656, 964 | 180, 202 | 908, 1,187 | 423, 483 |
| The proposer's site is cut off 200 ms before the activation | 20, 30 | 704, 939 | 396, 638 | 961, 1,136 | 694, 905 |
| At the activation | 20 | 579, 710 | 437, 581 | 831, 901 | 701, 788 |
| 200 ms after it | 20 | 534, 764 | 419, 553 | 778, 961 | 649, 750 |

So a cut within about 250 ms of an activation can still exceed 500 ms; the worst stall seen was 714. The rounds in flight are lost, and the new proposer's first
round holds the whole backlog. A cut of the proposer's site, by itself, gained most from the probes: 527 to 355 ms with them alone.

On real processes, 25 hosts and four validators shared three cores over loopback, at 100 tx/s with epochs of 8 s. The compute nodes of the proposer's region
got SIGSTOP for 9 s, four times in one run of each version. All histories were correct.

| Longest time between two finalized rounds, ms | At the stop | Meanwhile, with a handover | At the return | p99 of the run |
| --- | --- | --- | --- | --- |
| Before | 479, 449, 486, 596 | 118, 156, 215, 192 | 381, 156, 215, 192 | 431 |
| After | 276, 233, 241, 244 | 160, 97, 114, 110 | 160, 99, 92, 124 | 311 |
| After, with all later changes | 329, 424, 271, 265 | 124, 110, 93, 150 | 196, 114, 104, 189 | 390 |

Other work landed between these binaries. In one peak run at full size with the probes, the longest such time at the cut was 313 ms for the median runtime and 534 for the
worst, with a quarter of the validators lost too.

## Tried and rejected

| Option | Result |
| --- | --- |
| A shorter timeout for silence | Not run. Machines that lose cores pause for 250 ms, and would start takeovers |
| A region is lost after 80 ms without a reply | Takeovers when all links became slow, and at a round trip of 200 ms. The verdict now needs a third region's reply, and twice its time |
| Skip the turn of a seat that one commitment has skipped | Not run. With spare backups, that is merely the slowest voter |
| Remember a lost region for a minute | Not needed: the probe at a handover ends before the old committee does. An idle runtime would keep the verdict after the return |

A returning proposer can be counted as `equivocation-proved` by the members of its own site: it has given up its round after 5 s, and proposed a sibling. That convicts nobody.

## Spare backups under the margin

Two spares let a margin quorum skip one seat, where 7+5 could skip two. In the first 8 s of a peak run, at 10,000 tx/s, they executed 57% of the rounds, for 10.2 executions
a round. In those rounds the last needed execution ended after 25 instead of 31 ms in the mean, and 60 instead of 96 at the p99.

`simulate quorum --case pause`, nine seeds of 40 s, with a random host paused for 30 to 150 ms. Each cell has the p99 of the transactions in ms, and the executions of a round.

| Spares after a late vote | A pause each second | Five each second |
| --- | --- | --- |
| None | 437, 9.0 | 477, 9.2 |
| For 5 s, as before | 433, 9.8 | 450, 10.5 |
| **For 2 s** | 437, 9.4 | 457, 10.2 |
| For 1 s | 425, 9.2 | 469, 9.9 |
| For 5 s, after a second late vote within 2 s | 437, 9.2 | 459, 10.1 |

The earlier quorum keeps its 5 s. The change is not measured at full size.

## Seeds

Three of 6,000 seeds failed at first. In two, an idle runtime probed at every handover. In the third, which had failed before this work too, a proposer withdrew because its only voter was distant.
With both fixed, 6,500 seeds passed: 4,000 under protocol 4, 1,000 under protocol 3 and 1,500 under protocol 2.

## What remains

- A runtime whose largest site has ten of its 25 hosts needs every other host during a cut, and one convicted or lying host then stops it.
- A returning host is sent every proposal while it catches up, although no round waits for it. It also alerts its old transactions, which the seats refuse.
- A region with fewer than three seats, or a network with two regions, gets no quick verdict.
