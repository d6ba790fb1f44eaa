# With one host down, no upgrade revived a runtime whose module was lost

Found by an independent test (a model), as verify-modules-2, a regression of the fix of [core6-2](bug-core6-2.md). Four hosts compiled the new module,
but it never took effect.

**Cause.** A host stated no readiness while a silent peer might hold the code in force, and an upgrade needs those statements.

**Fix.** A host that has stored the enacted replacement no longer waits for the old code. `/readyz` still does. Exempting only unreachable peers
was tried first, but a peer that lets requests time out would have blocked the upgrade too.

**Test.** `TestHostThatHoldsTheEnactedCodeAwaitsNoStoppedPeerForTheCodeInForce` timed out before.

**Cost.** While an uploaded upgrade is pending, a vote can remove the last holder of the old module. The runtime then pauses until the upgrade.
