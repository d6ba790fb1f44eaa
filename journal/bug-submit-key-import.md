# Under engine 1, a line added to a partial copy executed its key again

Found by an independent test (a model). A copy of two keyed lines was resumed with a third line, which had the key of another line of the original and a new amount.

**Cause.** `submit` skipped the original's records once every equal line had an outcome.

**Fix.** Unless the runtime keeps its keys for ever, it reads the records of every overlapping file while any key lacks an outcome.

**Test.** `TestAppendedLineGetsTheRecordOfItsKeyFromAnOverlappingFile` failed before the fix.

**Cost.** Under engines 1 and 2, such a submission opens more state directories. Files that share a key but no equal line still
share no records under engine 1, as two gateways do not ([K8](bug-K8.md)).
