# A flipped bit in a MANIFEST silently deleted receipts

Found by an independent test (a model).

## Symptom

After one flipped bit in `rounds/MANIFEST-*`, an archive node started without a warning, was ready, and lacked 20 of 25
receipts. Deleting `marker.manifest.*` had the same effect.

## Cause

Pebble takes an invalid record for the end of a MANIFEST or of the last write-ahead log, and deletes the tables of all later
records as obsolete. Without the marker it creates an empty database. The same held for states, the validator's archive and
the records of the gateway and `submit`.

## Fix

The content of a log cannot tell a damaged last record from a torn one. Every database now opens through `store.OpenPebble`,
whose file system writes the length and checksum of a log's synced prefix to `synced-NAME.crc` after each sync, and checks it
before Pebble reads or deletes anything. A MANIFEST
with a valid record after an invalid one is damaged even without that file, which covers the data of earlier releases. So is a
directory with data but no marker, or with the checksum file of a missing log, unless an earlier release has replaced that log.

Treating every complete record with a wrong checksum as damage, as the report proposed, was rejected: a power loss can
persist a record's length without all of its sectors.

## Tests

`TestDamagedFileLosesNoSyncedRoundUnnoticed` flips, truncates and deletes each file. `TestDamagedManifestOfAnEarlierReleaseIsNoticed`
has no checksum files. `TestPowerLossAtAnyWriteIsNotDamage` and `TestLogOpensAfterAnEarlierReleaseHasUsedIt` guard against false alarms.
The first two failed with the checks disabled. In the rerun of the reproduction the node counted the damage and regained all 25 receipts.

## Cost and limits

One unsynced write of 16 bytes for each sync of a log, and one more read of each log at a start. A validator, gateway or `submit`
with a damaged log now refuses to start, where it used to continue with fewer records. A copy of a running node's files
can count as damaged.

## Second fix: after a power loss, and in logs of earlier releases

The first fix did not sync the checksum file, so after a power loss it missed the last acknowledged records. It is now synced after the
log, before the write returns. The two fsyncs cannot overlap: a checksum that reached the disk first would make a torn write look like damage.

A log of an earlier release has only its content. Two patterns there now count as damage: an invalid chunk before the trailer with
which Pebble closes a write-ahead log, and a chunk that one flipped bit makes valid. A power loss during that close can leave the first,
and one that cuts off a single set bit the second. Those false alarms cost availability, not data. Pebble's own look-ahead does not
help: it skips the rest of the damaged 32 KiB block.

`TestDamageAfterAPowerLossIsNoticed`, `TestFlippedBitInALogOfAnEarlierReleaseIsNoticed` and
`TestErasedBytesInAClosedLogOfAnEarlierReleaseAreNoticed` failed before this fix.

Cost: appending and syncing a round took 1.81, 1.88 and 1.91 ms instead of 1.33, 1.59 and 1.83 ms, in alternating runs of 1,000 rounds on
ext4 in a loaded virtual machine. Where the fsync dominates, expect twice the time.

No fix is possible for a truncated log of an earlier release. Its directory equals, byte for byte, the one that a power loss before the
fsync leaves, and that one must open. The same holds for an overwritten last sector. `TestTruncatedLogOfAnEarlierReleaseIsNoticed` stays an expected failure.
