# history-1: a final 409 for the call that had executed

Found by an independent test (a model). Call A executed at one gateway. Call B reused its key at a second one during an outage. A then got 409 there, for good.

**Cause.** `acquireRecord` reported a conflict from the call hash of a record without an outcome.

**Fix.** Only a finished record refuses another call. For a pending record of another call, `Attempt.Finish` first resolves the
stored transaction. If that call owns the key, the request gets the conflict; if it has expired or lost the key, the request is
signed. Until then the answer is a 503 that does not name the other call's transaction. `submit` uses the same code.
Overwriting the record would have been simpler, but under engine version 1 it lets both calls execute.

**Tests.** `TestInterruptedReuseOfAKeyDoesNotRefuseTheCallThatExecuted` and `TestPendingCallKeepsItsKeyIfItCanExecute` failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** A conflicting request waits for the running call instead of getting its 409 at once.
