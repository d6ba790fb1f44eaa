# A rewritten retry conflicts with its own record of 0befe2f (open)

Seen once by an independent test (a model). After an upgrade, a gateway answered 409 to a retry whose `args` had another order.

**Cause.** A finished record of format version 1 holds only a hash of the arguments as they were written, and engine 1 stores no key.

**No fix.** The gateway cannot tell such a retry from another call under the same key, which must not get the stored outcome. Nothing executes twice.

**Test.** `TestOpenBugRewrittenCallConflictsWithItsRecordOfFormatVersion1` is expected to fail.
