# clients-3: transactions went to a revoked node key

Found by an independent test (a model). Over a minute after a node's key was replaced, a running gateway still sent transactions to the old process.

**Cause.** A session is cached by node name, and the registry was applied to the connections only when a session was opened.

**Fix.** Every fetch of the routing table ends the sessions whose connection disagrees with the registry, before the table is
published. Closing the connection alone would not do, since that happens in the background. The relay and the ledger client get
their connection anew for each call.

A related lead, from reading: with `Options.Node`, the node of a convicted operator was still asked. `selectHosts` now uses one list for both.

**Tests.** `TestRevokedNodeKeyGetsNoRequestAfterTheNextRoutingTable` and `TestPinnedNodeOfAConvictedOperatorGetsNoRequest` failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** `--node` cannot select a convicted operator's node. A client still learns of a revocation only with its next table:
within 5 s while in use, and at most a minute after the block.
