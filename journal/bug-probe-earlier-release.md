# A host of an earlier release counted as lost

Found by an independent test (a model) of the fix for [operator-7](bug-operator-7.md). Under protocol 3, a running host with the binary of
50018ec ignored the probe, so the ledger accepted a new key for it although the quorum needed it.

**Cause.** The guard took silence from a binary that cannot answer for a lost host. By reading, it also took that binary's ordinary
statement for an answer, although that statement allows a lag.

**Fix.** Only a statement with protocol version 3 is an answer. A ready host with an earlier version keeps protocol 2's refusal.

**Test.** Both cases of `TestHostThatKnowsNoProbesIsNeitherConfirmedNorLost` failed before the fix.

**Cost.** A host that loses its directory before it has ever run this release is replaced only as under protocol 2.
