# A pause during a backfill replaced a proof with a placeholder

Found by an independent test (a model). The only holder of a round was paused for 5 s. The new archive node stored a
placeholder and became ready, and replacing the holder then lost the receipt.

**Cause.** One timeout, with most hosts denying the round, counted as "no proof exists". The second request discarded
the real proof that it received, and nothing ever replaced a placeholder. `findProof` made the same inference.

**Fix.** One request now yields either proofs or, failing that, placeholders. The round log (format version 3) records
each placeholder, and never lets one replace a proof. The backfill asks hosts and validators for each until it is
proved, and the node is unready until every other host has denied it. The migration reads all commitments once, and
records the placeholders, unmarked gaps and rounds without a block that earlier releases left.

Storing no placeholder until every host has answered was rejected: a dead host would then block the recovery of the
state, and not only readiness.

**Test.** `TestBackfillReplacesAPlaceholderOnceTheHolderOfTheProofAnswers`,
`TestBackfillTakesAProofThatOnlyTheValidatorsHold`, `TestBackfillRepairsWhatAnEarlierReleaseLeftUnrecorded` and
`TestPlaceholderReplacesNoProof` each failed before the fix. `TestFilesOfTheReleaseOpenWhole` migrates the logs of both
releases.

**Rerun.** The script passed in its one run, which replaces the node five times. In a variant, release 50018ec stored
the placeholder; after the upgrade the node fetched that proof and served all 81 events.

**Cost.** An older binary refuses the migrated log. The first start reads every commitment, and the node is unready
meanwhile; this was not timed on a large log. A round without a proof costs one request to each host and to up to three
validators every 30 s.
