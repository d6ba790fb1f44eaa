# clients-2: a pending TypeScript call sent by a registry over a minute old

Found by an independent test (a model). While a runtime had no quorum for 100 s, one call kept sending its transaction and never read the ledger.

**Cause.** An exchange looked up its route once, and then retried until the timeout.

**Fix.** Each attempt looks up the route, which refreshes an old registry, and skips a node that is no longer a host. Reads, receipts and events use the same code.

**Test.** "a pending exchange sends nothing to a node that has left the registry" failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** One look-up of the cached route per attempt. It was not measured.
