# A revoked account kept reading from a host that was cut off from the validators

Reported by a model, without a script. Such a host never learns of the revocation, and served its old state, events and receipts without a time limit.

**Cause.** A host takes roles from its newest round, and only the reader checked that round's freshness.

**Fix.** A host refuses every query with `BEHIND` unless a block of the last minute proves that its round is the newest. It measures that on the validators' clock, from the offset at its last block.

**Test.** `TestNodeAnswersNoQueryByRolesThatMayBeObsolete` failed before.

**Cost.** A host that is over a minute behind, or has halted the runtime, also serves no old receipts or events. Within that minute it still serves the revoked account.
A host that reaches only Byzantine validators can be kept at an old time.
