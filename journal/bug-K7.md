# K7: an event mirror silently omitted events once its runtime had scopes

Listed by an independent review (a model). A consumer without `auditor` read all events with proofs. After an upgrade gave the runtime
scopes, the client switched to attested pages by itself, and the cursor moved past the events outside the account's scopes.

**Cause.** Nothing recorded that the consumer had been getting all events.

**Fix.** A runtime has three stream IDs. The first answer turns an initial cursor into a complete or a filtered one, and both clients accept
only proofs for a complete one. Such a stream ends with `forbidden`. The docs no longer call `null` proved absent for a scoped account:
a hidden row looks absent on purpose (SE9).

**Failed attempts.** The first fix kept the kind in the running stream. That missed a restarted consumer, and the gateway's `GET events`, where
each page is a new stream. Marking only complete cursors would let one host send a proof to a scoped consumer, and so stop it for good.
Such a host can now do that only with a stream's first page, and the error gives the cursor that continues.

A second independent test (a model) showed that this missed the cursors of 50018ec, which counted as initial: a consumer that lost `auditor` before its first
page under this release skipped events. Their ID now means complete, and the error for a three-part cursor names it too.
`TestCursorOfAnEarlierReleaseResumesNoFilteredStream` failed before that.

**Tests.** `TestCompleteStreamEndsWhenTheRuntimeGetsScopes` and `TestCursorOfACompleteStreamResumesNoFilteredStream` failed before. The conformance case
"a provider reads its own rows and events, and no rival's" checks all four interfaces. It used to start the provider at the admin's cursor, and now uses the provider's own.
`TestScopedStreamResumesAtEveryCursor` now expects the filtered ID.

**Cost.** A cursor's fourth part has new values. A scoped consumer with a cursor of 50018ec gets one error, which gives the cursor that continues.
Programs of 50018ec refuse initial and filtered cursors, so gateways behind one address must be upgraded together. An auditor's cursor no longer
starts a scoped account's stream; the error gives the one that does.
