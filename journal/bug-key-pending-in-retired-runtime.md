# A live runtime was reported as retired

A lead of an independent test (a model).

**Cause.** A gateway's keys span its runtimes. It finishes a key's pending call before it takes another, and passed that call's refusal `retired` on to the caller of the other runtime.

**Fix.** The caller gets a key conflict, as for another call whose outcome is pruned. The key is not released, because the first call may have executed.

**Test.** `TestKeyThatIsPendingInARetiredRuntimeConflictsInALiveOne` failed before the fix.

**Cost.** None.
