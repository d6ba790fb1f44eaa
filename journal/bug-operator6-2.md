# A scoped account's event stream skipped the retained rounds below a gap

Found by an independent test (a model). After a revival from a backup, every host held rounds 1 to 24 and those from 34 on. `maren events --account`
called everything before round 34 pruned, and exited with 0. With a cursor it failed, without the up to 63 rounds before the gap.

**Cause.** An attested page covers up to 64 rounds, and a host refuses it if it lacks any of them. Both clients took that to mean the page's first round.

**Fix.** After such a refusal they request the next 64 rounds singly, with `last_round`. The search for the oldest round also probes single rounds.

**Rejected.** Ending the page at the gap in `Evaluate`: seats with different gaps or releases would compute different answers.

**Tests.** `TestScopedStreamDeliversEveryRoundBelowAGap` and "a scoped stream delivers every round below a gap" failed before. The script passed in its one rerun.

**Cost.** Up to 64 more requests before a gap. A `PRUNED` refusal is confirmed by a second exchange, unless the cursor is of a complete stream.
