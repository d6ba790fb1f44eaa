# verify-rounds2-1: the tests of a proposer's excuse had become less strict

Found by an independent test (a model) of [the fix for later alerts](bug-later-alerts.md). Three mutations that the replaced test had caught passed its successors,
and so did two of the new code.

**Cause.** In the case that was to check the excuse, the first alert had been sent in time, so no outcome could excuse it.

**Fix.** The tester wrote three tests, and saw them catch all five mutations (ed2abe4).

**Cost.** None, since no code changed.
