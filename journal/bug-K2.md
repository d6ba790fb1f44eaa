# A host was ready although a silent host held receipts that it lacked

Known from the documents, as an exception to the promise that replacing hosts one at a time loses no receipt.

**Cause.** After 10 s, the denials of most operators outweighed a silent host. A minority is exactly who holds old
rounds: one archive node.

**Fix.** Only a denial from every other host ends the wait, and no denial deletes a gap's mark. The node asks again
every 30 s. Once all have denied a round, a host that later fails does not make the node unready again; a reinstated one
does, since it gave no denial. A host that is still reading its damaged log answers `Unavailable`.

The backfill also stopped at the first round that nobody held, although a host could hold older ones. `skips_gap` now
asks each host for its newest proved round below the gap. Hosts of earlier releases ignore that field.

**Test.** `TestBackfillStaysUnreadyWhileTheOnlyHolderIsSilent` failed before the fix, and so did
`TestBackfillFetchesTheRoundsBelowAGapThatNoHostCanFill`.

**Rerun.** There is no script. The tests run real hosts against mock validators.

**Cost.** One dead or malicious host keeps a node unready while that node lacks a round that no other host has, until
governance suspends the host. The node serves and votes meanwhile. Denials are not stored, so this applies again after a
restart.
