# K13: timing of hidden rows, and replayed queries (open)

Listed by an independent review (a model), from reading. Neither part loses data or gives a wrong answer.

**Timing.** A point read of a row that its value hides loads and parses that value, and a read of an absent row does not. Equal work in the
evaluation would not be enough, because the store's caches and filters also answer faster for an absent key. Only a fixed delay above
the slowest disk read would hide both, at the host and at every seat. That was not built.

**Replay.** A host can forward a signed query again until it expires. It learns nothing, because it holds all of the runtime's data, and a client
accepts only the answer to its own nonce. The seats charge the work to that host's operator, beside the account's overall budget. Refusing a second round would need
a record of nonces at each seat, and was not built.

**Tests.** `TestHiddenRowTakesTheSameWorkAsAnAbsentOne` and `TestSeatAttestsASignedQueryAtOneRoundOnly` are expected to fail.
