# Rollbacks that still go unnoticed

Two cases of [the rollback of all validators](bug-known-5.md) stay open. In each, an execution with a rollback gives a validator the same view as
one without, in which it must not halt.

## The validator set has doubled

A lost block has s signers, and the second chain's set has since grown to N > 3s. With four founders, s = 3 and N = 10.

- Execution A: the rollback happened, and an intact node reports the lost block.
- Execution B: no rollback happened, and the same blocks form the only chain. The s signers are Byzantine, which N > 3s permits. They are a quorum of
  the old set, so they can make the lost blocks in private, with hosts that they control or have cut off. Afterwards they send exactly the messages of A.

The other N − s validators have the same disks and messages in both. If any of them halts in A, it halts in B. If enough of them halt to stop the chain in A,
fewer than a third stop it in B. If they do not, the chain continues in A, since N − s is a quorum. Further evidence changes nothing,
because all of the first chain's data exists in B too. A rule can therefore keep only one of the two promises.

The argument does not cover N = 3s, or further signers whose precommits the evidence omits. With four founders that is N = 9 to 12.

**Failed attempt.** Evidence was made to count with over two thirds of any former set, whatever the present size. The validator of
`TestOpenBugRollbackGoesUnnoticedAfterTheValidatorSetHasDoubled` then halted. But `TestAThirdOfThePresentValidatorsCannotHaltWithAFormerSet` failed, and an up-to-date
validator of ten accepted the forgery of three founders. The change was dropped.

## An earlier release has pruned the height

If the second chain includes the intact node's newest round of every runtime, no round is lost, because each header covers its parent's hash. Only ledger
transactions can be. Otherwise a [host](bug-rollback-pruned-height.md) or a [validator](bug-rollback-validator-rounds.md) reports the round. Suppose that
the runtime is by then 512 rounds ahead.

- Execution A: a node reports a lost block of height h, with its round r.
- Execution B: no rollback happened, and a node that was down since height h reports the block that it has there, with its round r.

Both blocks have a genuine quorum of the same set. Only the hashes of the blocks above h, or of the headers above r, link a block to the validators' chain.
The earlier release has deleted both, and a later release cannot compute them. Unless a record that is kept for ever differs, a validator that halts in A thus halts
in B, which is the ordinary return of one node. Test: `TestOpenBugLostRoundGoesUnnoticedAfterItsProofIsPruned`.

The argument leaves three gaps, which are not closed:

| Remaining record | State |
| --- | --- |
| The beacon output of a lost epoch | An attempt succeeded in part: the intact validator halts and keeps its data. The others would need a proof of its state, but that takes the next block, which it lacks, or the previous state, which it does not keep across a restart |
| The second chain's hosts keep round r for 7 days | Not tried. They give rounds only to other hosts and to accounts, so a validator cannot fetch one |
| Validators that still run the earlier release | They have no code that halts. The intact validator halts, and repeats its report while it finds the conflict |
