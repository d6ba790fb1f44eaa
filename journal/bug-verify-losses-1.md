# verify-losses-1: an intact log of 50018ec counted as damaged

Found by an independent test (a model), as a regression of the second fix of [storage-5](bug-storage-5.md). It put the 11 bytes with which Pebble closes a log
into valid transactions, killed hosts of 50018ec, and upgraded them. They reported damage, and the runtime stopped.

**Cause.** Pebble reuses log files. The check searched everything after the last valid record for that trailer, which has no checksum, and found it in stale payload.

**Fix.** A trailer counts only directly after the last valid record, or at the file's end.

**Test.** `TestTrailerInTheStalePayloadOfAReusedLogIsNoDamage` failed before. The tester's script failed before the fix, and passed in its one rerun.

**Cost.** Damage of several bits in a closed log that is shorter than its reused file passes for a torn write again.
