# Paged reads crashed hosts

An independent stress test (a model) found it: beside writes, ten pages of 1,000 rows a second made hosts exit with
`store: version_number=N is used after its last Release`. Clients then failed over, and crashed the next host.

**Cause.** With 64 rounds pinned, `makeRoom` could evict a standby round. That frees no room, since standby rounds have their own bound.
If it was the round that the caller was pinning, the removed pin got a new timer, which released it a second time.

**Fix.** `makeRoom` considers only the rounds that count against the limit.

**Tests.** `TestPinningAStandbyRoundAtTheLimitReleasesItOnce` failed before the fix. `TestRandomPinsKeepTheirBoundsAndReleaseEachRoundOnce`
checks both bounds and every reference count over 4,000 rounds of random reads.

On a devnet with 40 two-page reads and 50 writes a second for 40 s, one run each, four of six hosts crashed before the fix and none after it.
