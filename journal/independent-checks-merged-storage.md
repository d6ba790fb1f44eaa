# Independent check of the merged storage

A model that had written none of it compared the segment log, the lazy hosts, the highest block's files and the validator's log with the bugs
and the tests of 6afa18a. Each defect below has a test that failed before its fix. All of them ran in one process, on a file system that
simulates a power loss. No real disk lost power or a write.

## The validator's log

[The preallocated log](vote-durability.md) differed from 6afa18a in three ways.

| Difference | Verdict |
| --- | --- |
| `signing-position` is synced in the background | **It weakened a promise.** A write that the disk acknowledges and drops leaves valid sectors, and the page cache hides it until a power loss. The position is then old too, and the validator signed a second vote. |
| Sectors must be written atomically | **Weaker, on disks that break the NVMe and SCSI standards.** A torn sector was damage, which an operator repairs by emptying `data/`. A third of the validators in that state stop the chain for good. 6afa18a ignored any bytes after the synced prefix |
| Earlier releases refuse the archive | No promise. They change nothing in it |

| Option | Fault |
| --- | --- |
| Sync the position after the log, as 6afa18a did | Two syncs in a row |
| Sync it concurrently, and obey it when it is ahead | A plain power loss can lock validators on a block without its prevotes. They depend on every prevoter to return |
| Sync the previous vote's position concurrently | The last vote stays uncovered |
| A second copy of the log outside the archive | An older archive would replay its newer logs, with a gap between |
| **A second copy of the log in the archive, synced concurrently** | Chosen, and the only one built. It writes each byte twice |

Each copy suffices alone, so no crash state is ambiguous. A start merges the copies by sector and repairs them. One lost write, or one damaged or
torn copy, now needs no operator.

An append of 24 KiB with its sync, in three series of 400 that alternated on a machine with a load average of 92:

| Copies | Median, ms | p99, ms |
| --- | --- | --- |
| 1 | 0.40, 0.44, 0.38 | 6.2, 2.6, 4.2 |
| 2 | 0.57, 0.61, 0.52 | 7.1, 2.9, 2.7 |

Three alternating pairs of `bench/consensus` with four validators gave a median latency of 39, 74 and 78 ms before, and 54, 84 and 81 ms after.
Tests ran on the same four cores, with a rising load, so these show neither a cost nor its absence. Nothing was measured at full size.

Two cases remain. If both copies lose the same writes and the power fails within 250 ms, nothing local reveals it
(`TestOpenBugLostWritesOfBothCopiesAndAPowerLossAllowASecondSignature`). And the same sector torn in both copies is damage.

## Old causes in the compute node

| Earlier bug | In the new mechanism | Fix and test |
| --- | --- | --- |
| [K2](bug-K2.md): a ready host lacks what only another holds | A host without a seat syncs every 5 s. It was ready with 20 rounds, and had none after a power loss | It is ready once the rounds with which it caught up are durable. `TestReadyHostKeepsItsRoundsAtAPowerLoss` |
| [A probe confirms a round that the host lacks](bug-probe-later-round.md) | It confirmed round 25, and had round 20 after a power loss | A probe makes the log sync, and the answer waits. `TestHostThatConfirmsAProbeKeepsItsRoundAtAPowerLoss` |
| [storage4-2](bug-storage4-2.md): a raised retention backfills nothing | After a restart, a segment that spans a sync shows its pruned rounds again. The one mark lay below them, and the deleted rounds above had none | A raise marks every gap, and reads 40 bytes for each round to find them. `TestRaisedRetentionMarksTheGapAbovePrunedRoundsThatASegmentStillHolds` |
| [storage-1](bug-storage-1.md): nothing replaces a placeholder | A deleted `placeholders` went unnoticed | The inventory lists it. `TestDeletedListOfPlaceholdersIsDamage` |
| [storage-5](bug-storage-5.md): synced records vanish unnoticed | A dropped write of `write-ahead-*` and a power loss pass for an old disk. 6afa18a reported damage | Open: `TestOpenBugLostWriteOfTheWriteAheadLogPassesForAnOldDisk`. The fault model allows old disks, and every voter has a copy |

`TestPowerLossAndOneDamagedFileOfTheLogLoseNoAnswerOrVoteUnnoticed` found nothing. It deletes, erases, truncates and flips each file of a log after a power
loss, and starts the storage. One run with 120 offsets in each file lost nothing to a flipped bit, and reported every other loss.

Only read, without a finding: storage-3, storage-4, storage4-1, storage4-3, the deleted log, the salvage's use of space, a state without its round, and
the offline backup. So were known-5 and the overwritten and queued blocks, against the queues of the replicas: a block after an interruption is still preserved
before it is replaced. K9, the history bugs and the core bugs concern none of these mechanisms. The validators' handling of reports and the migration were not checked.

[The limit of lazy hosts](../docs/following.md) stands: twelve members that lose their disks within 500 ms can take the last rounds with them.

## Released tests

| Test | Finding |
| --- | --- |
| The `torn-log` fault | **Weaker.** It matched only `*.log`, so it no longer touched a round log. It now tears the open segments and both write-ahead files |
| `TestAnswerWaitsUntilItsRoundAndBlockAreDurable` | **Weaker.** The feed stores the block anyway. `TestAnswerNeedsItsStoredBlock` covers that wait, and the test now reads a round that arrives after the readiness. Both fail without the waits |
| `TestDamagedLogAndPowerLossAllowNoConflictingSignature` | **Weaker.** It had lost its second half, in which the log drops a record unnoticed. `TestLostWriteAndPowerLossAllowNoConflictingSignature` restores that for each copy |
| `TestFlippedBitAllowsNoConflictingSignature` | It now covers only a released archive. `TestPowerLossAndOneDamagedFileLoseNoVoteUnnoticed` covers the new one |
| `TestDamagedFileLosesNoSyncedRoundUnnoticed` and the others that moved to `pebblelog` | They cover only the earlier format. Each case of damage has a counterpart for segments |
| Three tests of the merged index | The mechanism is gone. `TestIndexFindsEveryTransactionInOpenAndSealedSegments` and the model test cover the new one |
| The tests of a role's age | They call the check directly. A test of the API shows that a read calls it |
| The upgrade tests, `TestReplacingEachHostOnceTheLastIsReadyLosesNoReceipt`, the other end-to-end tests | As strict or stricter, by their differences |

Tests that only moved to another package, into a file that Git does not match with the old one, were compared by their assertions.
