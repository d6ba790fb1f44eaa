# A lookup showed a refusal for the key quota as the call's outcome

Found by an independent test (a model) of the fix for [known-2](bug-known-2.md). After the repetition of a refused call had succeeded, `receipt fetch`,
`receipt verify` and the gateway showed the first attempt like a final rejection. A caller could take a new key, and execute the call twice.

**Cause.** Only the submission treated `key_quota_exceeded` as no outcome.

**Fix.** `FetchReceipt` and `fetchReceipt` fail for it as a submission does, and `receipt verify` exits with 3.

**Test.** `TestRefusalForTheKeyQuotaIsNoOutcome` failed before the fix. The TypeScript client's part and `receipt verify` have no test of their own.

**Rerun.** `receipt fetch` exits with 3 and prints no outcome. The tester's script still exits with 1, because it expects a receipt file to verify.

**Cost.** No client fetches the receipt of such a refusal.
