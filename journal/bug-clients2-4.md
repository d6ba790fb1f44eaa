# clients2-4: a read older than a stored outcome

Found by an independent test (a model). A restarted gateway confirmed a call from its own record, and then read an earlier round from lagging nodes.

**Cause.** A stored outcome bypassed the client, which tracks the highest round.

**Fix.** `Attempt.Finish` passes the stored round to `RaiseHighestRound`.

**Test.** `TestStoredOutcomeRaisesTheRoundOfLaterReads` failed without it.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** A read after a stored outcome waits for a host that has reached its round.
