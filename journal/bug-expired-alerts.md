# Expired alerts without a role replaced an honest proposer

A model found it when the change in bug-K19.md made `TestFloodWithoutARoleStartsNoTakeover` fail. The earlier code started a takeover
in that scenario too, in 4 of 24 seeds.

**Cause**, from the trace of one seed. Expired alerts that a round has skipped stay in the small quota of alerts without a role until that
round is finalized. With slow validators that took over 3 s, in which the proposer accepted no other alert and so made no round.

**Fix.** There is always room for one such alert while none is queued. Each calls for a round, so the pipeline bounds them.
`TestSuspendedAlertsWithoutARoleLeaveRoomForAnother` shows it, and none of 20 seeds starts a takeover.

Two wrong guesses each left 3 of 20 seeds failing: reading the accounts' roles for more rounds, and repeating more than eight alerts of an account.
