# A node that started a sync kept answering from its old state

Found by an independent reading of the code (a model). The test below then showed `NOT_FOUND` for a receipt, instead of
`SYNCING`.

**Cause.** Only opening a replica set the refusal.

**Fix.** Starting a sync stops serving clients, until the sync ends or the old state has caught up. The node still
serves its peers.

**Test.** `TestServingHostThatStartsASyncStopsAnsweringFromItsOldState` failed before the fix.

**Rerun.** There is no script.

**Cost.** A false "pruned" answer to a host that is stuck makes it refuse clients until it catches up.
