# The explorer could show a host without a link to the validators as ready

The report of this bug is lost, so this describes what its test shows. It may be clients2-2 or clients2-6, which were found by an independent test (a model).

**Cause.** A host listed every runtime for which it had a state. The explorer compares that round with the ledger's, which reveals nothing while the runtime is idle.

**Fix.** A host that has had no new block for 10 s lists no runtime, since it can neither finalize a round nor prove a read fresh.

**Test.** `TestNodeWithoutRecentBlocksListsNoServedRuntime` failed before.

**Cost.** During a halt of over 10 s, the explorer shows no host as serving.
