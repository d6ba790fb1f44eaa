# A TypeScript sequence continued after a refusal for the key quota

Found by an independent test (a model); no release has it. The first call got `key_quota_exceeded`, and the 49 that were signed after that answer executed
before its repetition. Successors without a key that were signed earlier resolved like final rejections, in the Go client too.

**Cause.** `Sequence` took every finalized transaction for executed, and named no predecessor after one. Both clients looked for the code only if the call had a key.

**Fix.** That refusal stops the sequence, and gives each successor an unknown outcome. The order was right in Go, which always names the predecessor, and
in `submit`, which signs nothing after a line without an outcome. The gateway has no sequences.

**Test.** `key-refusals.test.ts` and `TestRefusalForTheKeyQuotaGivesNoSuccessorAnOutcome` failed before the fix.

**Cost.** Under engine version 2, an application's own `key_quota_exceeded` now also stops a sequence without keys.
