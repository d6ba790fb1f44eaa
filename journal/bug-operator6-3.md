# After a restart, the code in force waited for the compilation of pending code

Found by an independent test (a model). In a rolling restart during an upgrade, two of three hosts compiled the pending
module first and were ready meanwhile, so the runtime paused for 7 to 11 s.

**Cause.** All modules of a node raced for one compilation slot, and readiness ignored them.

**Fix.** Code that is in force, or that a round waits for, has its own slot. Pending code first waits up to 20 s for its
runtime's code in force. A host is [ready](bug-core6-2.md) only once that code can run.

**Test.** `TestCodeInForceDoesNotWaitForPendingCompilations` failed with a single slot.

**Related.** An auditing host that only waited for its module logged the advice to skip rounds with `audit = false`. It now
logs that it waits. `TestAuditingHostThatWaitsForItsModuleDoesNotAdviseSkippingRounds` failed before.

**Rerun.** The script passed.

**Cost.** Two runtimes' modules can start to compile at once. A restarted host is ready later, by the time to load the cached code.
