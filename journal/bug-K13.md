# K13: timing of hidden rows, and replayed queries (fixed in part)

Listed by an independent review (a model), from reading. Neither part loses data or gives a wrong answer.

**Timing.** A point read of a row that its value hides loads and parses that value, and a read of an absent row does not. Equal work in the
evaluation would not be enough, because the store's caches and filters also answer faster for an absent key. A fixed delay above
the slowest disk read would hide both in that answer, but was rejected from reading: seats attest reads in batches, so the account could time a read
of its own row in the same batch. Only delaying every read of a node would close the channel.

**Replay.** A host could forward a signed query at every new round until it expired. It learned nothing, because it holds all of the runtime's
data, but seats worked and pinned rounds in the account's name. A seat now binds each query to the first round at which it gets it.
The record is bounded, and a query beyond the bound is answered without one: refusing it would let one account stop the others' reads.
A repetition at the same round is still answered, since an honest host asks again for pruned events. So is one at a restarted seat, whose record
would need a disk write for every read. Both are charged to the host's operator (`TestOpenBugSeatAttestsAReplayedQuery`).

**Tests.** `TestSeatAttestsASignedQueryAtOneRoundOnly` failed before the fix. `TestHiddenRowTakesTheSameWorkAsAnAbsentOne` is expected to fail.

**Cost.** At most 524,288 map entries of 16 bytes for each runtime. A client that sends one signed query twice can get a retryable refusal.
