# operator2-7: no first outcome after a retirement (open)

Found by an independent test (a model). After a retirement, a second gateway answered 410 `retired` to the repetition of an executed call.

**Cause.** A key is resolved only by executing a repetition, and a retired runtime executes nothing.

**Not fixed.** It needs a request that proves a key's row in the final state, in the hosts and in both clients, and there was no time to try that. A
proof must not reveal the neighboring rows of other accounts. The gateway's message now says that an earlier attempt may have executed, as that of `tx` did.

**Test.** `TestRepetitionAfterARetirementGetsTheFirstOutcome` is expected to fail.
