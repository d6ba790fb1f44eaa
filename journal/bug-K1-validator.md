# A synced validator lacked the latest round proofs

Found by a model that read the code. Checkpoint sync copied no round proofs, and deleted the validator's own blocks without
saving theirs. If all hosts crashed before they stored their last rounds' proofs, and every validator then synced, those
receipts were lost.

## Fix

A sync first copies the proofs of its own blocks. At each start a validator lists which of each runtime's latest 512 rounds it
cannot prove, and asks one validator after another for them. It verifies each proof. That also repairs an archive of an
earlier release. It repeats this every minute while any is missing.

It is ready only once it has them, or once more than two thirds of the validators have supplied all that they hold.
Replacing one validator after another therefore loses none. A source that has synced itself holds only a suffix of a range,
which a bisection finds, so the call needed no new field and works with earlier releases.

## Tests

`TestRoundProofsOutlastTheSyncOfEveryValidator` failed with the repair disabled: `validator=validator-0 lacks round=1`.
`TestCopierFindsTheProofsAtBothEndsOfARangeInFewCalls` covers the search. No test covers the copy of the own blocks' proofs alone.

Two tests of the hosts' recovery relied on a sync to destroy the proofs. Their helper `discardBlocks` now also deletes the
copies, which needs a restart of the validators. Their assertions are unchanged.

## Cost

A synced validator downloads and verifies up to 512 blocks' signatures for each runtime before it is ready. It votes meanwhile.
