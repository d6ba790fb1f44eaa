# verify-compute-1: a host with a fast clock stayed unready after a start during a halt

Found by an independent test (a model), as a regression of the fix for a [slow feed](bug-slow-feed.md). A host whose clock was 120 s ahead started
65 s before the validators. It then refused queries although its feed was current.

**Cause.** The host bounded its feed's delay by the time that its startup statement took to appear, which included the halt. Nothing lowered that bound.

**Fix.** When its feed seems over 30 s late, the host publishes another statement, and that round trip replaces the bound. Only one measurement
is open at a time, so a feed that really is late causes one statement for each delay.

**Test.** `TestHostWithAFastClockRecoversFromAStartDuringAHalt` shows the refusal, and its end after the second measurement. It uses the new
functions, so it was not run on the old code. The tester's script failed 2 of 2 before, and passed in its one rerun.

**Cost.** One more statement after such a start.
