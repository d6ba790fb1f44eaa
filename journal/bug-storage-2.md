# A replica that could not continue stayed ready

Found by an independent test (a model). An auditing node whose next batch was pruned kept `/readyz` at 200 and kept
asking for a seat.

**Cause.** Readiness noticed a stuck replica only through a running sync, and the request for a seat had a condition of
its own.

**Fix.** `isFollowing` decides both. It fails when the replica is over 256 rounds behind, or has not applied the next
finalized round for 10 s. Such a stuck replica refuses an unknown receipt with `BEHIND`. A replica at an unproved tip is
unready too, but still asks for a seat, since the next round needs it. `MarenReplicaLagging` no longer requires
readiness.

**Test.** `TestAuditingHostThatCannotContinueIsUnreadyAndAsksForNoSeat` failed before the fix.

**Rerun.** The script passed in its one run.

**Cost.** Hosts that wait over 10 s for a round whose only voters are down withdraw from the next election.
