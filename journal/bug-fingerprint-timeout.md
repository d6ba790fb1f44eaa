# A synced validator on a slow link never became ready

A lead of an independent test (a model), reproduced in a unit test only.

**Cause.** Each request for a page of 512 KiB of fingerprints had 5 s. Below 0.84 Mbit/s every source failed in every pass.

**Fix.** As [for the backfill](bug-storage-6.md), each source has its own timeout. It doubles whenever it expires, up to 80 s, and
lasts from one pass to the next. That suffices for 53 kbit/s. A shared timeout would let stalling sources raise it for each other.

**Test.** `TestFingerprintsAreCopiedOverASlowLink` failed without the doubling.

**Cost.** From the fifth pass on, a stalling source delays a pass by 80 s instead of 5 s. Readiness needs only one conclusive pass.
