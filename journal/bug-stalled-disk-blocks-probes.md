# `/readyz` and `/metrics` hung while a disk stalled

The trigger is `fsfreeze` on a node's `data/` under light load. In 6afa18a a compute node's gauges waited for the replica's mutex. That no longer
shows, because they read a published status. Two other waits remained:

- **Validator.** The readiness check took the signer's mutex, which is held during an fsync, and CometBFT's block store lock. A probe 0.5 s after the freeze
  timed out on both paths in 4 of 4 freezes. Probes that arrive after 3 s can return earlier, which is why validators had seemed unaffected.
- **Compute node.** The disk gauges call Pebble's `Metrics`, which waits for a running write of the manifest. A freeze rarely meets one; only a test showed it.

**Fix.** `wait.TimedRead` runs at most one call of such a function, and waits 1 s for it. The validator is then not ready, and the gauges repeat their values.
Publishing the signer's state atomically would have left CometBFT's lock. After the fix, the validator answered 503 and 200 in 4 of 4 freezes.
A compute node answered throughout a freeze of 45 s. It was still ready after 15 s, and not after 30 s.

**Tests.** `TestReadinessIsAnsweredWhileTheSignerWaitsForTheDisk` and `TestDiskUsageIsReportedWhileAWriteOfTheManifestStalls` fail without the fix.
