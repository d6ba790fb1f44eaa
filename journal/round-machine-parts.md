# The round machine as parts

## Problem

`round.Machine` had 329 methods, and each could change any field. The nested structs were no boundaries: `membership`
held state of seven concerns, because one assignment reset it in every epoch, and the end of a job reached into the
proposer, the votes and the disk monitor.

## Parts

A part calls only methods, and only of parts above it. All may read the fields of the first three. The last column counts
the methods that other parts call, without those that only `Machine` calls. Sizes are those of a6cdf2a3.

| Part | Lines | Methods | Called by other parts |
| --- | --- | --- | --- |
| `environment` | 98 | 15 | Embedded in all |
| `membership` | 320 | 31 | 28 |
| `window` | 586 | 39 | 21 |
| `peerHealth` | 236 | 21 | 13 |
| `localHealth` | 294 | 29 | 20 |
| `complaintMonitor` | 103 | 9 | 3 |
| `leadership` | 369 | 33 | 16 |
| `handover` | 372 | 29 | 5 |
| `heartbeatScheduler` | 85 | 4 | 1 |
| `misconductMonitor` | 189 | 9 | 3 |
| `quorumTracker` | 309 | 20 | 4 |
| `voter` | 240 | 13 | 1 |
| `submitter` | 113 | 5 | 0 |
| `laziness` | 131 | 11 | 4 |
| `publisher` | 141 | 4 | 0 |
| `fetcher` | 366 | 17 | 1 |
| `executor` | 381 | 23 | 3 |
| `forwarder` | 265 | 14 | 4 |
| `alerter` | 268 | 12 | 0 |
| `withdrawalPolicy` | 121 | 4 | 1 |
| `quarantine` | 81 | 5 | 3 |
| `proposer` | 652 | 33 | 0 |
| `Machine` | 649 | 31 | 0 |

The package grew from 6,621 to 7,295 lines: declarations, invariants, accessors and imports. A few repeated expressions
went, and no dead method was found.

| Cycle | How it was broken |
| --- | --- |
| The branch depends on the leaders, and they on the branch | `leadership` passes a `branchPolicy` to the window |
| The proposer starts jobs, and a job's end settles its batch | `Machine.HandleResult` calls the parts in turn |
| A handover waits for the proposer, which stops at a handover | `Machine` passes `hasOpenRound` |
| A handover's end changed the membership and the alerts | It returns an `epochStart`, and each part resets itself |
| Running jobs extend the timeouts, which select the jobs | `Machine` passes their allowance to `localHealth` |

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Types that each hold the `Machine` | Nothing would limit what one can reach |
| Seven parts, one for each stage of a round | About 45 methods each, and the stages call each other in cycles |
| A package for each part, as in [the compute node](compute-node-parts.md) | Nearly every field of `candidate` and `result` would be exported, so the compiler would guard little. `parts_test.go` checks the rules instead |
| Each part keeps its state of a round in a map of its own | More lookups, and each part would have to learn of every dropped round |
| Parts that exchange events through a queue | It allocates, and changes the order of actions, so digests could not show equality |

## Checks

`simulate digest` hashes every action, deadline and status. Its 300 seeds, 12 site cuts and 12 handovers were equal before
and after. So were all 1,495 runs of the simulator's tests, which cover 96.4% of the package's statements. One
microsecond more in a probe's reply changes 27 of 30 seeds.

Instructions for one `BenchmarkAdvance`, counted by cachegrind, and its allocations:

| Role | One type | Parts | Parts, and no sorting of jobs in each `Advance` |
| --- | --- | --- | --- |
| Proposer | 39,552; 3 | 40,431; 3 | 39,747; 0 |
| Voter | 20,667; 5 | 21,328; 5 | 20,634; 2 |
| Follower | 15,677; 5 | 16,232; 5 | 15,537; 2 |

The machine was too busy to time this: two series showed the voter 6 to 8% slower, and 300 shorter pairs showed 2,679 ns
before and 2,661 ns after.

## What remains

- Several parts write fields of `candidate` and `result`. Comments name the owners of the main ones, and no test checks that.
- Every part can call the methods that change the pool and the window.
- `localHealth`, `leadership` and `peerHealth` have wide interfaces, and `proposer` holds ten parts.
