# A TypeScript call that waited for a slot ignored its AbortSignal

A lead from an independent test (a model), from reading. With `maxConcurrency` calls pending, a further call or sequence did not end when its signal aborted.

**Cause.** The semaphore took no signal.

**Fix.** An abort ends the wait without a slot. The call then fails as any call with an aborted signal does.

**Tests.** "a call that waits for a slot ends when its signal aborts" and "an aborted wait neither takes nor frees a slot" failed before.

**Cost.** None is known.
