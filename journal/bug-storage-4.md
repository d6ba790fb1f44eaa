# One flipped bit deleted a whole archive

Found by an independent test (a model). The only archive node set its damaged round log aside, synced, and deleted the
log seconds later.

**Cause.** The damaged log was deleted once the state had caught up, whatever the backfill had recovered. A second
damaged log was deleted at once.

**Fix.** The node opens each damaged log read-only and copies every round whose checksums and outcomes verify, by
number, since an iterator cannot pass a damaged block. It deletes damaged logs only when it lacks no round or proof
within its retention. Each damaged log gets its own name.

**Test.** `TestDamagedLogIsDeletedOnlyOnceAllItsRoundsAreReplaced`,
`TestDamagedLogStaysWhileNoHostHasItsUnreadableRounds` and `TestEveryQuarantinedLogOutlastsTheObsoleteCopies` failed
before the fix.

**Rerun.** The script passed in its one run. `rounds.damaged` stayed, because the damaged block also held rounds that
the other hosts had pruned.

**Cost.** The copy needs as much disk space again. Rounds that share a damaged block, or a log that Pebble cannot open,
stay on disk but are not served unless another host has them.
