# A lookup showed `key_window_expired` as the call's outcome

Found by an independent test (a model). After a call had succeeded, the gateway, `receipt fetch`, `receipt verify` and `fetchReceipt` showed its late repetition
like a final rejection. TypeScript's `verifyReceipt` did so for `key_quota_exceeded` too.

**Cause.** [The fix for the key quota](bug-quota-refusal-lookup.md) covered one of the two codes that are no outcome, and omitted `verifyReceipt`.

**Fix.** One function in each client classifies the codes for submissions, lookups and verification.

**Test.** `TestRefusalForTheKeyWindowIsNotShownAsAnOutcome` and `key-refusals.test.ts` failed before the fix.

**Cost.** No client fetches the receipt of such a refusal.
