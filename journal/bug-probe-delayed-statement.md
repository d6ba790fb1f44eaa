# A statement from before a probe counted as its answer

An independent test (a model) found it by reading. The test below then showed it: a host signs a statement and loses its disk, the
statement is included after a probe has opened, and the vote removes the last holder.

**Cause.** The guard compared the probe with the height of the statement's block, not with what the host knew when it signed.

**Fix.** Under protocol 3 a statement has `observed_height`, the lowest ledger height that the node's ready replicas have seen. It
answers only the probes below that. The node reads the heights before its readiness. Protocols 1 and 2 refuse the field, as
their released validators do. One height for each runtime would have made every statement longer.

**Tests.** `TestStatementThatWasSignedBeforeAProbeIsNoAnswer` failed before the fix. `TestProtocol2RefusesAnObservedHeight` covers the gate.

**Cost.** About five bytes in each statement.
