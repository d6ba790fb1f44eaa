# The guards saw no next committee between the seal and the election

An independent test (a model) found it by reading. The test below then showed it: a vote in that interval revoked two of the three
seats of a committee with a quorum of two. That can stop a runtime for an epoch. It loses no state, since the check of copies
does not depend on the next committee.

**Cause.** The seal fixes the candidates, but `checkQuorums` counts only elected seats.

**Fix.** Under protocol 3, a change that removes or rekeys a host waits for the election if any beacon output would leave fewer active
or ready members than the quorum. The pool keeps it, and the usual guard then decides. Deferring every such change was
simpler, but a stalled beacon would then block each revocation.

**Test.** `TestChangeThatMayCostTheSealedCommitteeItsQuorumWaitsForTheElection` failed before the fix.

**Cost.** Such a change waits until the reveals arrive, normally a few blocks.
