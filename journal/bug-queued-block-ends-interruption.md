# A queued block could hide a feed's failure

An independent test (a model) suspected it from reading. A unit test showed it; it was not reproduced with real processes.

**Cause.** A host reports the block that precedes a feed's failure, since the next may belong to a second chain. A block that was still queued
at the failure counted as that next one. The last block of the first chain was then replaced unreported, if no further feed failed and its
successor's time was within the feed timeout.

**Fix.** Only a block above the height that was queued at the failure ends the interruption.

**Test.** `TestBlockQueuedBeforeAFeedFailureIsPreserved` failed before the fix.

**Cost.** Such a failure causes up to two more reports.
