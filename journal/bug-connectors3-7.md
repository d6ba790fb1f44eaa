# connectors3-7: a resume while the archive host was down left lines unknown for good

Found by an independent test (a model). After the key window, with the only holder of the rounds down, three unexecuted lines became `unknown`, also after its return.

**Cause.** `recordFailure` took a refusal by some hosts for one by all, and dropped the stored transaction.

**Fix.** With `ErrHostUnavailable` the transaction stays and the failure is temporary, unless the runtime's key can still decide. `tx` is unchanged, because its token survives.

**Test.** `TestUnavailableArchiveHostLeavesACallResumable` failed before the fix.

**Cost.** `submit` stops at such a line until the host answers or ceases to be one.
