# Two faults could make a validator forget a signature or a lock

Found by a model that read the code. Neither was seen on real processes.

## A damaged log and a power loss

The position file was synced four times a second. A power loss could set it back while a flipped bit made Pebble drop the
last record of its log. The validator then signed a second precommit. The file is now synced before each vote leaves.

Both syncs cannot overlap: a plain power loss could then leave the file ahead of the database, and all validators would discard
their states. So each vote costs two fsyncs in sequence instead of one.

`TestDamagedLogAndPowerLossAllowNoConflictingSignature` failed before the fix. Since the log's checksum is synced, the store refuses that damage.
The test requires this, and then lets bare Pebble drop the record, so that it still checks the signer.

## A full log of the first release

That release recorded no lock, and stopped logging at 1 GiB in a height. A new signing state says that it records locks. If a
state does not, holds no lock, is past round 0 of the open height, and the log is full, the validator assumes a lock on an unknown
block. It signs no prevote in that height until it precommits a block or sees a later quorum of nil prevotes.

[An earlier entry](cometbft-boundary.md) rejected this rule, because it halts the chain if a third of the validators are
flooded and then upgraded in one stalled height. That remains its cost; the alternative is a possible fork. Earlier binaries ignore
the new field.

`TestFullLogOfTheFirstReleaseAllowsNoPrevoteAgainstALostLock` covers it. It failed with the rule disabled.
