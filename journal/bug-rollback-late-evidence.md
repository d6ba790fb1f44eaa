# Restored validators did not halt at evidence that arrived late

Listed by the model that wrote [the previous fix](bug-sync-deleted-first-chain.md). The last two rows were leads of an independent
test (a model), and the fourth was found by reading during this fix.

| Case | Cause | Fix |
| --- | --- | --- |
| The lost height is pruned | Only times were compared, and a second chain's first blocks can have old times | The archive keeps 8 bytes of every block's hash |
| All validators have synced | A sync brings no earlier block | A synced validator copies the fingerprints on which over a third agree, before it is ready |
| The second chain has replaced two thirds of the keys | Only the current set counted | A former set of the own chain counts too |
| The first chain replaced them, after the snapshot | The validators never knew the signers | After a refusal the sender reports its change blocks, newest first. A known set has signed the first lost one |
| A sync source runs 50018ec | `Unimplemented` counted as agreement | The validator fetches the source's block and compares it itself |
| A host reported to all validators twice a second | Each refused feed started a report, and a refused report was repeated | A refusal is an answer. An unchanged block goes to one validator, and to all only if that one fails |

## Options that were not chosen

- Keeping the blocks around each gap in time. Their number has no bound: a machine that resumes from a memory snapshot signs old
  times for up to 10 minutes.
- Fingerprints in the ledger's state, which a sync would prove. Every block would then write, so an idle chain would never rest,
  and protocols 1 and 2 would get nothing.
- Over a third of any former set, without a further condition. Two of four founders could then halt 100 validators.
- Over two thirds of a former set. Evidence holds a minimal quorum, so one key rotated on the first chain would hide the rollback.

## Tests

Each failed with its fix disabled: `TestValidatorHaltsAfterTheLostHeightIsPruned`, `TestValidatorsThatHaveAllSyncedHaltAtALostBlock`,
`TestFingerprintIsCopiedOnlyFromOverAThirdOfTheValidators`, `TestBlocksOfAnEarlierReleaseGetFingerprints`,
`TestValidatorHaltsAfterTheKeysOfTheLostBlockAreReplaced`, `TestAThirdOfThePresentValidatorsCannotHaltWithAFormerSet`,
`TestMinEvidenceTimeExcludesEarlierBlocksAndSets`, `TestValidatorThatLacksTheSignersGetsTheBlockOfTheirChange`,
`TestSyncComparesTheBlockOfAnEarlierReleaseItself`, `TestRepeatedReportGoesToOneValidatorUntilThatFails`.

With real processes, one run each:

| Case | Before | After |
| --- | --- | --- |
| Three of four consensus keys rotate on the second chain | The old value is served | All four halt |
| They rotate on the first chain | The old value is served | All four halt |
| Three restored validators run 50018ec | The intact one joins them | It refuses the sync and stays unready. The others cannot halt |

## What remains open

**An earlier release has pruned the height.** The first version of this page called that impossible to fix, which was wrong: the validators
still know the heights of each runtime's latest 512 rounds, and [now compare a host's lost round with those](bug-rollback-pruned-height.md).
Three cases remain.

- The second chain is over 512 rounds past the lost round. No validator then has a record of that round or height, and the blocks that
  linked it to a kept one are deleted. Unless its time contradicts a kept block, a lost block looks the same as a genuine old one, so a halt would follow every ordinary return
  of an old disk. The same holds if at most a third have the fingerprint, since those could lie. Two receipts for one round, one from each chain,
  would prove the fork, but no one node holds both, and none searches for the other.
- The report has no round. An intact validator [now reports its lost round](bug-rollback-validator-rounds.md), but a client reports nothing. A host attaches its round
  only if it finds the conflict itself. These are limits of the implementation.
- The validators still run the earlier release, which compares nothing. Test: `TestOpenBugRollbackGoesUnnoticedAtAHeightThatAnEarlierReleasePruned`.

**The validator set has doubled.** Evidence holds a minimal quorum, s = ⌊2n/3⌋ + 1 of n signatures, and is refused once the present set has
3s members: 9 after 4. The fault model allows fewer than a third of the present validators to be Byzantine. Above 3s members it thus allows all
signers to be, and they can sign the same bytes without any rollback. A validator that is not a signer has the same disk and messages in both cases, so
halting it in one lets under a third stop the chain in the other. A host's rounds or a client's receipt add only the votes of a committee, which must not be able
to stop other runtimes. Two changes would move the bound, and were not made:

- Evidence with all n precommits would count up to 3n members, but hosts would need every precommit of every block.
- A signer could trust its own precommit on a block whose parent is not in its chain. That halts at most a third, and so stops the chain only at exactly 3s members.

Test: `TestOpenBugRollbackGoesUnnoticedAfterTheValidatorSetHasDoubled`.

[Another page](bug-rollback-remaining.md) has the arguments and a failed attempt for both. The halt by an outdated set is the same ambiguity, decided the other
way. [An attempt to end it](bug-rollback-outdated-halt.md) was undone.

## Cost

- The archive grows by 8 bytes a block, which is 6.3 GB a year at 25 blocks a second. A synced validator downloads that once, in pages
  of 512 KiB, and asks over a third of the validators in turn for each page's hash. It votes meanwhile, but is not ready. That time was not measured on a long chain.
- Over a third of the retired keys of one set can halt the chain. The fault model keeps them secret.
- A key rotation no longer ends the effect of a block that the operators have given up. `validator.min_evidence_time_unix_s` does, and
  also that of leaked retired keys.
