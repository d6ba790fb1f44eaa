# A slow feed extended a revoked account's access

A lead of an independent test (a model), from reading. In a test with virtual time, a host that got one second of blocks
every five seconds answered by roles that were 80 s old, and stayed ready.

**Cause.** The host measured the age of its roles on the validators' clock, which it took from its highest block. Each late block set that clock back.

**Fix.** The estimate is at least the time of any earlier block plus the monotonic time since, but that bound never exceeds the local clock.
The first block with the startup nonce counts from the node's start, which covers a feed that was late from the beginning.
A host whose feed is over a minute late is not ready. Using the local clock alone was rejected: a host whose clock is a minute ahead would answer nothing.

**Tests.** `TestSlowFeedDoesNotExtendTheLifetimeOfRoles` and `TestFeedThatIsLateFromTheStartDoesNotExtendTheLifetimeOfRoles` failed before.
It was not reproduced with separate processes.

**Cost.** The bound allows 1,000 ppm of drift, so a feed can gain 3.6 s an hour unnoticed. The first version of the fix also caused
[verify-compute-1](bug-verify-compute-1.md).
