# operator7-1: a retired runtime got its hosts back with an older module (fixed)

Found by an independent test (a model). It came with the fix for [K4](bug-K4.md), so no release had it.

**Symptom.** An upgrade narrowed the read scopes of an idle runtime. After its retirement, the removal of all hosts and their return, an account read a row that the upgrade had hidden.

**Cause.** `restoreRetiredRuntime` took the descriptor of the last round, and an upgrade makes no round.

**Fix.** Protocol 3 stores the descriptor's hash when it unregisters a runtime, and restores that one. For a runtime that an earlier protocol unregistered, it takes
the descriptor of the last elected committee. An upgrade that was never sealed is lost in that case only.

**Test.** `TestRetiredRuntimeGetsItsHostsBackWithItsLastUpgrade`. **Cost.** 32 bytes per unregistered runtime.
