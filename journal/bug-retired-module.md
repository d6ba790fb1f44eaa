# A vote removed the last holder of a retired runtime's module

Found by an independent test (a model), as verify-modules-3. Two emptied hosts were still fetching the module when a vote removed the third.
Both were ready, and scoped reads failed.

**Cause.** The fix of [core6-2](bug-core6-2.md) exempted retired runtimes, although hosts read the scopes from the module.

**Fix.** Such a host is unready, and no copy, while a peer may hold the module. It need not compile it.

**Test.** The retired case of `TestHostIsUnreadyAndNoCopyUntilItHoldsTheCodeInForce` failed before. The test that expected readiness
while the peer is down now starts that peer.

**Cost.** If the module is lost and a host is down, the others stay unready until that host answers or the module is [uploaded](bug-operator7-4.md).
