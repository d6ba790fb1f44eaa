# A flipped bit in an earlier release's log, or a lost marker file, set an intact state aside

Found by an independent test (a model) of [the fix for damaged logs](bug-state-with-damaged-log.md). The only holder stopped under 50018ec,
one bit of its round log's write-ahead log or `MANIFEST` flipped, and the new release could not serve the state. A deleted `marker.*` file did the same.

**Cause.** The correction ended at the synced size, which is 0 without a checksum file. Without a marker, Pebble does not open the database.

**Fix.** Without a synced size, the correction covers the whole file. The read-only view of a damaged log lists a missing marker, with the newest
`MANIFEST` and the configured format version. The salvage checks each round and the state root as before.

**Tests.** The cases "of an earlier release" of `TestOnlyHolderKeepsItsStateWhenItsLogIsDamaged`, and `TestOnlyHolderKeepsItsStateWithoutAMarkerFile`,
failed before the fix.

**Cost.** Opening a damaged log tries each bit of one more chunk for each such file. The newest `MANIFEST` is a guess, so without its marker
`backup --offline` reports that it may lack rounds.
