# A write-ahead log that was deleted with its checksum file went unnoticed

An independent test (a model) saw it once, and a developer (a model) reproduced it. After a kill and `rm *000014.log*` in a round log,
`backup --offline` wrote round 9 of 10 and exited with 0. With the files in place it wrote round 10.

**Cause.** Only its checksum file showed that a write-ahead log had existed, and one pattern matches both names. Pebble's `MANIFEST` names the oldest
unflushed log, but after an interrupted start that log rightly does not exist, so that number cannot decide.

**Fix.** The first sync of each write-ahead log stores its number in `synced-newest-wal`. A database without that log or a later one is damaged.
A start deletes the record after the check, since Pebble makes every log obsolete before it creates the next. This also covers the validators' archive
and the state directories of the gateway and `submit`.

**Tests.** `TestLogThatIsDeletedWithItsChecksumFileIsNoticed`, and a case of `TestOfflineBackupReportsRoundsThatDamageHides`. On the devnet the backup now
exits with `backup may lack confirmed rounds`, and the node gets the round from its peers.

**Cost.** Two fsyncs for each write-ahead log, and one for each start. The loss still looks like an old disk if the record is deleted too, or if an earlier
release wrote the log. The record does not cover the older of two unflushed logs, which exist during a flush.
