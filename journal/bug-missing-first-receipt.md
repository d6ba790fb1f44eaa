# A final 410 while the holder of a receipt was only down

Found by reading, by an independent tester (a model); the test below then showed it.

**Cause.** Most hosts saying `NOT_FOUND` or `PRUNED` ends a lookup, and the gateway made that final, although a host that had not answered held the receipt.

**Fix.** The client adds `ErrHostUnavailable` unless every host has refused, and a submission then gets the retryable 504.

**Test.** `TestMissingFirstReceiptIsFinalOnlyIfEveryHostLacksIt` failed before.

**Cost.** While a host is down, a call whose receipt is really pruned gets 504 too. Reads of events keep the majority rule.
