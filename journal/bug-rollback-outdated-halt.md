# Two founders halted a validator of seven until an operator stepped in (open)

Found by an independent test (a model), and left open by [the first fix](bug-rollback-outdated-set.md). A validator returned with a disk from the time of four
founders. Two of those sent it an invented block, and it stayed halted although the set had grown to seven.

**Cause.** A running validator never verified its stored block again, and a halted one never synced.

**Attempt, in 741298d.**

- While the stored block keeps it from voting, a validator verifies it every second. Once replay has led to a set under which it does not count, the validator restarts, and ignores it.
- A halted validator that cannot replay syncs if over a third of the network's present set refuse the block. One of them is honest, so an up-to-date
  validator would not have halted. After a genuine halt the honest validators answer with their conflict, not with a refusal.

An earlier argument held that this sync could delete the last copy of a first chain. It passes the same checks as every sync: the sources must accept the
validator's own latest block, and [its state must agree with theirs](bug-rollback-validator-rounds.md).

The validator still halts until it has caught up. Before that, it has the same disk and the same report as after a rollback of all validators.
Over two thirds of the outdated set can also forge the later sets, which the fault model excludes.

**Tests.** `TestHaltByAnOutdatedSetEndsOnceTheValidatorHasCaughtUp` and `TestHaltedValidatorSyncsOnlyIfOverAThirdRefuseItsEvidence` failed with the fix disabled.
The first replaces the test of the open bug, which required that the validator never halt. No validator that notices a rollback can meet that.

**Reruns.** With real processes, one run each, with and without pruned blocks: before the fix the validator was unready after 45 s, and after it the validator
became ready. It also did after a block of height 2^40.

**Expected cost.** A genuine lost block no longer keeps an outdated validator halted once the second chain's set [has doubled](bug-rollback-remaining.md).
A silent validator delays the sync of a halted one by 10 s.

**Undone.** An independent test (a model) then ended a genuine halt with it, as verify-rollback4-1. One signer of the lost block had rotated its key on the
first chain, so only two were known, and the block stopped counting at six validators. The halted validator voted again, the second chain
resumed, and the old value was served, in two of two runs. On cee90ed the chain stayed halted. The earlier argument was right, and a halt is the lesser fault.
`TestOpenBugOutdatedSetHaltsAValidatorWithAnOldDisk` is expected to fail again, and the tester's script passed in its one rerun.
