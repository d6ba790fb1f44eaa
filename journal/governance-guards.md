# Guards of elections and governance

## First committees

Seven of 25 operators put the deciding ballot and their registrations into one block, got every seat of a new runtime
and finalized an arbitrary round. Their ordinary odds are 0.16%. Electing from whoever is ready was therefore
rejected, and the first election waits for the hosts. Claiming a new module first had the same effect on a running
runtime, so modules now count toward a threshold and not toward the ranking.

Alone, that rule would cost a new network a whole epoch whenever its compute nodes start after block 100. So the
first seal waits too. Its delay counts from the first block at which it was due: block 1 has the genesis time, which
can be days earlier.

## Losing a state

The old guard counted seats, so two hosts that had never started could replace the two that held the state.

| Rule | Problem |
| --- | --- |
| Count only ready hosts | Readiness expires after four epochs, and the guard with it |
| Count every host whose last statement claims the state | A host that stopped after its statement lacks the later rounds |
| Keep a quorum of the last round's signers | No primary of a busy runtime could be removed |
| Keep one host that signed the last round or stated readiness after it | Chosen, together with the first two |

The tip now holds its signers' seats, two bytes for twelve seats. A host that lies about its readiness, or whose disk
is lost, still counts; the ledger cannot see disks. A statement may also trail the tip by the lag that readiness permits.

## Undoing a decision

| Rule | Problem |
| --- | --- |
| Actions that change single fields | Two proposals about one field still revert each other, and a reused name still inherits rights |
| The expected hash of each row | Suspension followed by reinstatement restores the hash. A member could invalidate its own removal by rotating its key |
| Any enactment ends all open proposals | Forty members could decide only one thing at a time |
| A version for each subject, set only by majorities and convictions | Chosen |

The proposal carries the version that its author read, because offline ballots can be published long after they were
signed. Reserving a node's name when its admission opens was rejected: any member sees the contribution earlier.
An admission removes a node that took the name later instead. An admission must not depend on its nodes' names as
subjects, or registering and releasing a name would supersede it.

Keeping a suspension under the node's name does not help, since the member can choose another name. It now stops
the member from adding any runtime to any node.

## The random test

`governance_model_test.go` knows which nodes run and which round each disk holds, and finds decisions by comparing
states. In 24 histories of 300 steps under protocol 1, the state was lost in 17 and a decision undone in 14. Under
protocol 2 neither happened in 200 histories, with 3,174 enacted proposals and 2,891 rounds.

## Retirement

Deleting the descriptor ended all reads. It now stays, and so do the elections, because attested reads need a current
committee. Removing the hosts is a second decision.

## Power after a nonce

The first version stopped the chain in its own test. If a rotated key of one of four validators misses the
activation, three remain, and the beacon required four. It now runs with three and a threshold of two. While keys lack
their nonces, an operator can hold a third of the smaller set. Taking power from its validators too would shrink
the set further, and was rejected.

## Validator sets that return

With the sets A, B, A and C, a list without the middle changes is valid, and a receipt built from it failed against
an anchor that had them. Changes are now merged by height, and the summary counts them. The header's application
version could carry the count in every block, but depends on how CometBFT's handshake treats it; clients read the
summary every few seconds anyway. Protocol 1's changes cannot be counted afterwards, because its transcripts omit
consensus keys. An inserted change is bounded by the time of the next known one, or leaked keys could insert a set
that signs current blocks.
