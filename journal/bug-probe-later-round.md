# A write during a probe let a vote remove that round's only holders

Found by an independent test (a model) of the fix for [known-8](bug-known-8.md). Two hosts finalized a round while a probe was open. The
third, which was cut off from them, answered the probe, and the vote removed the two.

**Cause.** An answer covers the round at which the probe opened, but the guard took it for the tip.

**Fix.** If the tip is newer than the probe, a remaining host must have answered and signed the tip. Otherwise the change waits, and
the next probe names the new tip. A signature alone is not enough, since it can be older than the loss of its host's disk.

**Tests.** `TestProbeConfirmsNoRoundThatWasFinalizedAfterItOpened` failed before the fix. `TestSignatureOnALaterRoundCompletesAnAnswer`
covers a busy runtime.

**Cost.** A vote that removes every signer of a busy runtime waits until the writes pause for a probe.
