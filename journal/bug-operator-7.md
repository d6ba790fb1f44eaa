# operator-7: a lost host that the quorum needed could not be replaced

Found by an independent test (a model). With three hosts and a quorum of three, the new key of a lost node was refused in every epoch.

**Cause.** A new key revokes the seat, and the guard counted the lost key's seat as active.

**Fix.** Under protocol 3 the registration opens a [probe](bug-known-8.md), and applies if the old key stays silent. That gives
a member no new power, since it can switch its node off anyway. Waiting until the node's readiness expires would have stopped the
runtime for four days.

**Test.** `TestKeyOfAHostThatTheQuorumNeedsIsReplacedOnlyIfItIsSilent` fails with the gate off. The reproduction passed in one run.

**Cost.** The registration takes 20 s. The runtime resumes only with the next election that is not yet sealed.
