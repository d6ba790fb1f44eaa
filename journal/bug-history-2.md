# history-2: a repetition was shown as a success

Found by an independent test (a model). A rejected `settle` was repeated during an outage. For the repetition's ID, the gateway, `receipt fetch` and
`receipt verify` printed neither `result` nor `error`, with status 200 or 0.

**Cause.** `verify.NewReport` dropped `Outcome.Repetition`, and `FetchReceipt` did not resolve it.

**Fix.** `FetchReceipt` in Go and `fetchReceipt` in TypeScript return the key's first result with `replayed`, so the
gateway's two lookups and `receipt fetch` do too. `Report` has `repetition`. `receipt verify` prints it and exits with 3,
because a caller that tests only for `error` would still record a success. The explorer already said "Repeated request".

**Tests.** `TestFetchingARepetitionReturnsTheFirstOutcome`, `TestLookupOfARepetitionGivesTheFirstOutcome` and
`TestReceiptOfARepetitionIsNotShownAsAnOutcome` failed before. The TypeScript test "a stored transaction with a used key names
the first transaction" has a new assertion, which was not run without the fix.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** One more request for such a lookup, whose `transaction_id` is now the first transaction's.
