# connectors3-5: `submit --resume` sent a withdrawn call

Found by an independent test (a model). A keyed line timed out in an outage and was corrected. The resume executed the old call, and printed only `key_conflict`.

**Cause.** The fix of history-1 resolves another call's stored transaction by sending it.

**Fix.** `submit` first waits until a verified block is later than that transaction's expiry. The gateway still finishes the other call, as documented, because its caller may be retrying it.

**Test.** `TestWithdrawnCallOfAKeyedLineIsNotSent` failed before the fix.

**Cost.** Such a line waits for up to the lifetime of a transaction.
