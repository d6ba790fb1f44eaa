# A halt hid the delay of a late feed

A lead of an independent test (a model), from reading the fix of [verify-compute-1](bug-verify-compute-1.md). In a test with virtual time,
a host that started during a halt answered by roles that were two minutes old.

**Cause.** The host bounds its feed's delay by the block that shows its own statement. The first block after a halt has a time from before
the halt, so that bound was too low by the halt's length. The next block then replaced it, however late it arrived.

**Fix.** A block that is over 10 s ahead of the bound voids it. The local clock then bounds the delay, until another statement has measured it.

**Test.** `TestMeasurementByTheFirstBlockAfterAHaltHidesNoDelay` failed before. It was not reproduced with separate processes.

**Cost.** After such a block, a host whose clock is over a minute ahead refuses queries for one round trip of a statement.
