# clients2-3: a scoped stream could not start in a round that only some seats hold

Found by an independent test (a model). If neither the seats that hold a round nor those that have pruned it were a quorum, a scoped stream retried until its timeout.

**Cause.** The collector passes `PRUNED` on only from a quorum, and the search for the oldest round moves on only at `PRUNED`.

**Fix.** The host that answers holds the rounds, with their proofs. It asks the seats that have pruned them again, with `fetches_outcomes`. They fetch
the rounds from it, verify them and attest. A seat holds none of its node's attestation slots while it waits. Clients are unchanged.

**Rejected.** Saying `PRUNED` once no quorum can hold the round would let six faulty seats make a reader skip events.
So would a separate refusal that only the search for the oldest round accepts.

**Tests.** `TestEventsAreAttestedUnlessAQuorumHasPrunedThem` and `TestScopedStreamStartsInRoundsThatOnlySomeSeatsHold` failed before the fix.

**Cost.** Each such seat downloads up to 64 rounds for a page, within the read's 2 s. Over a link that is too slow for that, or with seats of 50018ec,
which ignore the field, the stream waits as before.
