# Pinning a release

## Problem

Nothing tied the code to the data of commit 0befe2f. Reversing the election's order failed no test, because every
test derived its expectation from the same code. The evidence rule had already changed once without a version.

## Options

| Option | Result |
| --- | --- |
| Golden hashes from unit tests | Not built. Whoever changes a rule regenerates them, and they say nothing about files |
| Build the release in every test run | Kept for the upgrade tests only. It needs the Git history and a minute of load for each case |
| Files that the release wrote, committed once | Chosen: 43 MB, 2.7 MB with zstd's long window, which stores the nodes' copies of the module once |

The fixture has 445 blocks and 539 rounds of five runtimes. Replaying them takes 4 s, and resuming the killed devnet,
gateway and bulk run 15 s.

## Fuel

Protocol 1 records no fuel in an outcome, so ordinary rounds cannot pin it. The recorder bisects for the largest loop
that still succeeds after 100 calls of each host function. Both that call and the next larger one are in the rounds.

| Mutation | Fails at |
| --- | --- |
| Election order reversed | Block 4 |
| A host call costs 501 instead of 500 | The module's rounds |
| A result field of `claims` renamed | That runtime's rounds |

## Weak tests made strict

- The test of Byzantine compute nodes injected nine faults in turn into 15 s of load, so the last ones could come after
  the load. Nodes now record when a fault changes a message, and three networks get three faults each.
- A fault excused all later convictions of its node. A conviction must now name a round at most one pipeline above the
  tip at the fault's end.
- The flood test allowed a resident size of six times the budget. Measuring the live heap instead found a real fault:
  356 to 588 MiB under a budget of 256. gRPC's buffer pool has no size between 32 KiB and 1 MiB, so each unread response
  held up to 32 times what it was charged. With buffers of the exact size, the same flood holds at most 300 MiB. The
  first guess for the bound, the budget plus 64 MiB, was wrong for another flood (up to 346 MiB): it forgot the eight
  decodings that may run at once.

## A wrong step

Adding the versions to a vote's signature passed all unit tests, and no devnet finalized a round: the ledger built its
signature check without the shared function, and its test networks had no versioned descriptor.
