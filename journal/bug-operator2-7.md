# operator2-7: no first outcome after a retirement

Found by an independent test (a model). After a retirement, a second gateway answered 410 `retired` to the repetition of an executed call.

**Cause.** A key was resolved only by executing a repetition, and a retired runtime executes nothing.

**Fix.** A `ReceiptRequest` can name a key of the caller's account, and the host proves that key's row. The clients ask for it once the ledger
confirms a retirement, and then fetch the receipt that it names. Hosts never prove a key absent, because such a proof shows the keys of
neighboring rows. So a key that no host shows still gets `retired`, with the note that an earlier attempt may have executed.
No replicated rule changes.

**Failed attempt.** Looking the key up only after the hosts had refused the transaction timed out with one of two hosts down,
because a refusal needs a majority. The lookup now comes first.

**Tests.** `TestRepetitionAfterARetirementGetsTheFirstOutcome`, which was expected to fail before,
`TestProofOfAKeyRowShowsThatRowAndNoOther`, the end-to-end test of a retirement, and its conformance case.

**Cost.** A keyed call to a retired runtime waits for its hosts instead of being refused at once.

**Second fix.** `executeSequence` of the TypeScript client still threw `NotSentError` for a retired runtime. It now looks up each key, also that of a call
which is in flight at the retirement. `clients/typescript/test/retirement.test.ts` failed before that.
