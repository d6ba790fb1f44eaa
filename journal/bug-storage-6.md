# A backfill over a slow link never ended

Found by an independent test (a model). At 10 Mbit/s, with one peer that lacked the round, every request ended at the
same 2 s timeout.

**Cause.** The timeout doubled only if no host had answered `NotFound`.

**Fix.** Each operator has its own timeout, which doubles whenever it expires and shrinks after fast answers. A sync
keeps its timeouts from one pass to the next. A lagging replica decides on a sync after 6 s, if three fetches take
longer.

**Test.** `TestBackfillEndsOverASlowLinkAlthoughAnotherHostLacksTheRounds` failed before the fix.

**Rerun.** The script passed in its one run: ready 12 s after the sync.

**Cost.** A paused host can delay a request for a round that no other host has by up to 1 min, instead of 2 s.
