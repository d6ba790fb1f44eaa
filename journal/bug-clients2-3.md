# clients2-3: a scoped stream cannot start in a round that only some seats hold (open)

Found by an independent test (a model). If neither the seats that hold a round nor those that have pruned it are a quorum, a scoped stream retries until its timeout.

**Cause.** The collector passes `PRUNED` on only from a quorum, and the search for the oldest round moves on only at `PRUNED`.

**Not fixed.** Saying `PRUNED` once no quorum can hold the round would let six faulty seats make a reader skip events, where today they can only
delay it. That trades a halt for a wrong answer, so it was rejected without being built. A safe fix needs a separate refusal that only the search
for the oldest round accepts, in both clients, and there was no time for it.

**Test.** `TestRoundThatNoQuorumHoldsIsReportedAsPruned` is expected to fail.
