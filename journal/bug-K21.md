# Three problems of upgrades from the first release

Listed by a model that read the journal and the documents. None is fixed.

| Problem | What was tried | Test |
| --- | --- | --- |
| A network that never started makes no block 1 | Its validator's directory has keys and no data, exactly like a wiped one. `TestWipedValidatorsDoNotStartASecondChain` requires that such a directory signs nothing. Compute nodes could reveal an earlier chain, but they can be down or wiped too, so their silence proves nothing. The network must make its first block under the first release | `TestUnstartedDirectoryOfTheFirstReleaseSignsTheFirstBlock`, expected to fail |
| A validator that flushed a diverged state needs an unverified copy | A clean shutdown of the first release stores the state after the latest block, and only the next block could prove that. The chain cannot make that block without the validator. Executing the block again needs the state before it, which such a disk no longer has | `TestCopiedStateAfterTheLatestBlockIsVerified`, expected to fail |
| A validator that restarts on the first release can be left without a link | Not reproduced. Three validators ran this release, and the fourth restarted three times on the first one. All four had three links in each of ten samples over 100 s. That is one run, and shows no absence | None |
