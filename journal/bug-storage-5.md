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
before Pebble reads or deletes anything. That file is never synced, so a power loss can only make it cover less. A MANIFEST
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

Damage to the last records still passes for a torn write where no checksum file covers them: at the first start after an
earlier release, or in the last seconds before a power loss. Closing the second case needs a second fsync for each commit.
`TestTruncatedLogOfAnEarlierReleaseIsNoticed` shows the first as an expected failure, and
`TestOpenBugDamageAfterAPowerLossPassesForATornWrite` the second.
