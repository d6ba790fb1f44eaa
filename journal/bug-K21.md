# Three problems of upgrades from the first release

Listed by a model that read the journal and the documents. None is fixed.

| Problem | What was tried | Test |
| --- | --- | --- |
| A network that never started makes no block 1 | Its validator's directory has keys and no data, exactly like a wiped one. `TestWipedValidatorsDoNotStartASecondChain` requires that such a directory signs nothing. Compute nodes could reveal an earlier chain, but they can be down or wiped too, so their silence proves nothing. The network must make its first block under the first release | `TestUnstartedDirectoryOfTheFirstReleaseSignsTheFirstBlock`, expected to fail |
| A validator that flushed a diverged state needs an unverified copy | A clean shutdown of the first release stores the state after the latest block, and only the next block could prove that. The chain cannot make that block without the validator. Executing the block again needs the state before it, which such a disk no longer has | `TestCopiedStateAfterTheLatestBlockIsVerified`, expected to fail |
| A validator that restarts on the first release needs a link to another of that release | Reproduced with seven validators, six of them on this release. After 45 s the seventh had six links, no block, and was not ready. It was ready 15 s after a second one went back to the first release, and also after its upgrade. Four validators do not show it | `TestUpgradeLetsTheLastValidatorOfTheFirstReleaseRestart`, expected to fail |

## Why the third is not fixed

The first release starts in CometBFT's block sync, unless the network has fewer than six validators. It leaves that only after
some peer has stated its height on the block sync channel, which later releases do not serve. A reactor that only sends that
statement should release it, but would be code with no purpose except to run the old binary. Nothing is lost, the validator
reports that it is not ready, and its upgrade ends the wait.

## Other options for the first two

- Taking a start before the genesis time for a first start. A wiped validator whose clock was reset would then sign height 1 again.
- Asking the other validators for the root of the copied state. The procedure exists for a diverged chain, on which fewer than a third
  may have run the agreed rules, so their answer proves no more than the copy. The next block already needs over two thirds of the validators to hold the same root.
