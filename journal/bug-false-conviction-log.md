# A suspended host logged `convicted`

Found by an independent test (a model). A suspended or delisted host logged `convicted`, and said so in its refusals until it closed the runtime.

**Cause.** The replica took every removal from the active hosts for a conviction.

**Fix.** It checks the ledger's convictions, and otherwise logs `no longer a host`.

**Test.** `TestSuspendedHostLogsNoConviction` failed before. The fix has no cost.
