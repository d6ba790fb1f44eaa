# A low serving rate could starve a sync

Found by an independent reading of the code (a model). The test below showed the early failure; starvation was not tried
on a network.

**Cause.** `WaitN` fails at once if the wait would pass the request's deadline. The client saw an error instead of a
timeout, so its timeout never grew.

**Fix.** The server waits until the request is cancelled.

**Test.** `TestRateLimitedRequestFailsOnlyAtItsDeadline` failed before the fix.

**Rerun.** There is no script.

**Cost.** A request that cannot be served in time stays open until its deadline.
