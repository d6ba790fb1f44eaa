# One slow clock held block time back after an outage

Found by an independent test (a model); the fix for [K17](bug-K17.md) caused it. Three of four validators restarted after 45 s, one with a clock
40 s slow. Block time stayed 46 s behind, and clients refused every read as stale.

**Cause.** A starting validator needed a quorum of clocks within 30 s of its own, although the documents tolerate a clock that is a minute slow.

**Fix.** The quorum may be up to a minute behind. Those validators prevote a block with that time, so accepting it cannot stop the chain.

**Test.** `TestOneSlowClockDoesNotHoldBlockTimeBackAfterAnOutage` showed a lag of an hour before the fix.

**Cost.** None measured. If the quorum needs a clock that is over a minute slow, block time still lags by the outage until that clock is corrected.
