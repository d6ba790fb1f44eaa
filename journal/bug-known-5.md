# Validators restored from snapshots reverted a confirmed write

Found by an independent test (a model). It copied the validators' disks, confirmed a write, killed all nodes, restored the
copies and started everything. `get` returned the old value, and two receipts for one round verified.

## Cause

- A starting validator asked only validators for later blocks, and all of them had forgotten the same ones.
- A host served a receipt up to 250 ms before its round log synced. After the kill no host knew that the round was
  final, so its fork check had nothing to compare.
- A home remembered a round's number, but not its content.

## Fix

- A host proves a round to a client only once the round log has synced it, and its block is in `data/highest-block-v1.*`.
  That file is separate because a node that registered after the genesis opens no round log until a validator answers.
  The log has its own goroutine, so a commit of the state delays no answer.
- A starting validator asks every compute node for that block, and waits up to 5 s for silent ones unless the other
  validators are making blocks. A compute node reports its block at its start, after 10 s without a block, and before it
  exits at a fork. A higher block excludes its heights from signing. A conflicting one halts the validator. Both are stored.
- Evidence carries its validator set's keys, because the validators may have lost the change that leads to them. It counts
  only if a third of the validator's current keys signed it. Neither a compute node nor the leaked keys of a former set
  can halt the chain.
- The Go client compares each proof with its highest round, and the home stores that round in `headers-v1/`. After a gap of
  over 5 s it fetches that round's proof from the validators, since a second chain may have passed it. The TypeScript client
  compares rounds, heights and times, but not parent hashes, and fetches nothing: the relay has no such method.

A crash of all validators normally loses their latest block, which a compute node may hold. The existing rule for a surveyed
block covers that: a validator votes on that height again if its signing state has the precommit, and not otherwise.

## A wrong first version

A host first stored a block that it had not served only once a second. With two of three hosts restored too and the third
started 15 s late, that one reported a block from before the snapshot, and the validators did not halt. It now stores every
block of its feed at once, and its newest round's block when it finds a fork.

## Tests

Each failed with its fix disabled: `TestRestoredValidatorsSignNothingBelowAComputeNodesBlock`,
`TestComputeNodesStopOnASecondChain`, `TestAnswerWaitsUntilItsRoundAndBlockAreDurable`, `TestHomeRefusesASecondChain`.
`TestBlockEvidenceNeedsAQuorumWithOverAThirdOfTheTrustedKeys`, `TestTornEvidenceFileLeavesThePreviousBlock` and the
TypeScript test `a round of a second chain is refused` cover new code.

`TestComputeNodesStopOnASecondChain` had to change: with a running compute node the validators no longer sign the second
chain that it waited for. That node is now paused during their start. The test keeps its assertions, and adds the halt.

## Reruns

One run each unless stated, on an overloaded machine. None returned the old value.

| Restored | Variation | Result |
| --- | --- | --- |
| All validators | None; 3 s before the kill; hosts keep running; one host wiped; two hosts wiped | The chain halts |
| All validators, two hosts | | The chain halts |
| Three validators, two hosts | The fourth validator is down | The chain halts |
| Two validators, two hosts | | Requests time out |
| All validators, two hosts | The third host starts 15 s late | All validators halt when it starts (three runs of the final version) |
| All nodes | | A second chain; the home refuses it |
| One validator | The control | The chain continues, with the confirmed value |

Two later fixes extend this one: [reports from unregistered nodes](bug-rollback-evidence-refused.md), and
[reports from validators](bug-sync-deleted-first-chain.md), which also covers pruned heights.

## Where no fix is possible

Suppose that every node returns to a snapshot. Each disk and each message is then the same as after a plain crash of all
nodes at the time of the snapshot. The network must resume in that case, so it resumes in this one. Only a client that saw the
lost rounds can tell, and it does. The same holds for as long as every node with a later block is unreachable: waiting for
all compute nodes would let any one of them keep the chain from restarting.

[A third fix](bug-rollback-late-evidence.md) covers reports that arrive after pruning, syncs or key rotations, and states its limits. A client accepts a second chain that
has passed its round, if the validators no longer prove that round or do not answer within 2 s.

## Cost

- A receipt waits for two overlapping fsyncs, and so does a read that arrives during them. Each host syncs twice per round
  more than before. The machine was too loaded to measure that.
- A restart of all validators takes up to 5 s longer while a compute node is down.
- A command that sees a higher round writes two small files with fsync, and after a gap makes one call to a validator.
- A rollback of a third of the validators needs an operator.
