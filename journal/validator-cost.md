# A validator's cost, and the loss of a site

## Problem

With committees of 9+6, the 100 validators of the reference run took 36 cores, about 45 ms for each validator and block. When one of four sites
was cut off at 50,000 tx/s, one height took 744 ms. When it returned, one took 1,287 ms.

## Where the time goes

These are nine validators' profiles of that run. The rows overlap by allocation. The floor is an estimate, for machines half as fast as the one of
[the signature batches](signature-batches.md).

| Work for one block | Share, % | Floor, ms |
| --- | --- | --- |
| About 400 signatures of commitments | 18 | 3 |
| 134 signatures of votes, and the last commit's unknown ones | 9 | 1.2 |
| About 45 messages sent and 45 received: gRPC, TLS, system calls, wake-ups | 23 | 2, for 30 each |
| CometBFT's votes, block, state and store | 15 | 1 |
| Decoding, checking, applying and pruning commitments, and the state's root | 14 | 1 |
| Allocation and garbage collection | 20 | 0 |
| The log and its syncs | 3 | 0.5 |
| Ten feeds | 2 | 0.3 |

So the floor is about 9 ms, and nothing large is done twice. The guess that feeds matter was wrong. On a compute node, following blocks
takes 6.6% of the CPU time, of which 4 are the precommits' signatures, checked once for both feeds.

## Changes to the cost

The machine was shared, with load averages of 40 to 180, and one binary's CPU time for a block varied by a factor of two. The counts therefore come from the
tests' simulated cluster: 100 validators in four regions 15 ms apart, a block every 100 ms, and 40 transactions of 900 bytes in each. That harness is not committed.

| Change | Gain by itself |
| --- | --- |
| Only the first hub sends early votes after 10 ms. Other messages wait for an urgent one, or 30 ms | 11.7 batches for each validator and block instead of 19.9. Both votes took 35.3 ms instead of 35.5 |
| [A compressed log with one sync](vote-durability.md#one-sync-again-and-fewer-bytes) | 130 KB instead of 310, and two syncs instead of four. It costs 3% of the CPU time |
| The committees rows are cached. The paged store read each from its file, twice a block | 1.5% of the profile; not measured again |
| Signatures are verified and remembered without copies | About 2% of the profile; the same |
| New work wakes the pacer only before a height starts | 0.5% of the profile; the same |

The next full-size run also had [tables for frequent keys](signature-batches.md) and [a shorter interval](block-interval.md#a-lower-threshold).
Validators took 37 cores at a period of about 75 ms, which is 28 ms for each block. **The aim of half was missed.**

## A site is cut off

The timelines showed four causes of long heights, and a fifth is in the hosts. Each test fails without its change. The second tests only the condition, and not the pacer's use of it.

| Cause | Change | Test |
| --- | --- | --- |
| Round 1 went to a dead validator | It goes to one of the latest commit | `TestSecondRoundGoesToAValidatorOfTheLatestCommit` |
| Nine nil prevotes prevent a quorum of 75, but the step waited for the other 25 | Silent validators count as nil once a quorum has prevoted | `TestSplitPrevotesDoNotWaitForSilentValidators` |
| The short timeout failed live proposers in a burst of load | It is at least twice the latest voting time. Heights with failed rounds gave no sample, and now do | `TestSlowVotesLengthenTheNextWaitForAProposal`: 0 failed rounds instead of 6 |
| An overdue transaction gave dead proposers the whole timeout | Only a proposer that voted in the previous height gets it | `TestOverdueTransactionLengthensNoWaitForAProposerThatMissedTheLastHeight`: under 300 ms instead of 710 |
| A host's two feeds, its third and its commitments all used its own region | [A standby](../docs/following.md#feeds) in another region | `TestCommitmentThatSilentValidatorsHaveLostReachesTheStandby` |

| Longest height of 100 simulated validators, for each site in turn, ms | Cut | Return |
| --- | --- | --- |
| Before | 120, 300, 160, 130 | 110, 120, 130, 120 |
| After | 120, 200, 130, 120 | 100, 130, 110, 100 |

Simulated time has no CPU cost, so it shows none of the trouble at a return. Real processes ran
`bench/consensus --validators 12 --runtimes 16 --round-interval 100ms --warm-up 10s --duration 13s --cut 8s`, in tmpfs and alternately. It stops one
region's validators with SIGSTOP, and their senders keep running. The second row has all changes up to here, and the faster signatures.

| | Latency p99, ms | Longest | Failed rounds |
| --- | --- | --- | --- |
| Before | 1,807, 1,060, 1,880 | 2,363, 2,124, 3,180 | 5, 4, 4 |
| After | 204, 99, 104 | 359, 166, 191 | 3, 0, 0 |

Earlier runs with 20 validators saturated the four cores. Their longest latency was 12.7 s before, and 3.4 and 3.6 s after.

## The site returns

At full size these changes left heights of 250 to 570 ms for 6 s after the return. Only 75 validators vote for the 11 s that the others need to catch up.
The live ones spent 13% of 20 s on the returning hosts' reports of their blocks, mostly in handshakes. Catch-up gossip took 3%, and serving blocks 0.7%.

| Change | Reason |
| --- | --- |
| A refused feed causes no report while another delivers blocks | Validators refuse feeds while they catch up. That run already had this |
| A host's reports share their connections | Each report made 100 new ones |
| A reported block is compared by its hash first | Each report loaded two commits, 3% of the profile |
| A committed block's commitments are not verified again | A quorum has verified them |

The last three have not run at full size.

## Not done

- **Hubs by score.** Faulty validators can be in every commit, so they would be both hubs of a region far more often than one time in nine.
- **A second hub that omits what the first has sent it.** A faulty first hub would send only to the second.
- **Commitments verified by two thirds of the validators.** That suffices for safety, but saves 6% and leaves no slack.
- **Twice the heap.** It would save about 3% for 150 MB. The live heap is mostly the states of the latest 256 blocks.
- **Fewer messages to a silent region.** Each goes to all 25 members instead of two hubs, which is how a restarted validator hears the others. [A later change](site-return.md) gave such a region hubs.
- **A faster check of the proposal.** At light load a height took 72 ms: 24 for the proposal, of which 15 are the network, and 20 for each vote. The rest at full load is waiting for a core.
