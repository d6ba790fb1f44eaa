# A paused node exited with "does not descend"

Found by an independent test (a model). A node that was paused for 31 s abandoned a round, but kept its child's state. It replayed
the round into another version, and the commit of the child failed.

`discardState` now discards the states of all descendants, and a job whose parent state was discarded yields none.
Votes and data stay, so the cost is a replay. `TestStateDerivedFromAnAbandonedRoundIsNeverFinalized` failed before the fix
for an executed, a certified and a running child. The script passed in its one rerun.
