# Tests after the merge of the speed work

The merge of 042c8e2 into 6afa18a dropped or renamed released tests, and left three failures under the race detector unexplained.

## Restored tests

Each has its released name again.

| Test | Package | What it needed |
| --- | --- | --- |
| `TestOnlyRepetitionsFromPeersSkipTheSignatureCheck` | `compute/api` | It failed: a client's copy with the pooled signature skipped the check. That shortcut had no recorded gain and is removed, so a client's submissions take the pool's lock once, not twice. It replaces `TestPooledSignatureIsNotCheckedAgain` |
| `TestValueCacheKeepsTheNewestValuesWithinItsBound` | `storage/store` | The page cache holds the values now, and failed it twice: one oversized page emptied the cache, and the hand could evict the page that was being added. Both are fixed |
| `TestInvalidMessageIsRejectedWithoutTheLockAndCostsItsOperator` | `compute/replica` | It had been split into two halves, one with a stub. It sends the same four messages over a real stream to a real replica |
| `TestReadinessRequiresEveryRuntime` | `compute` | `/readyz` no longer reads the metric. A real host with two runtimes now shows the rule, and `TestReadinessIsThatOfTheProbe` the HTTP answers |
| `TestBlockWaitsOnlyForItsOwnReplicasAndForAllAtOnce` | `compute` | A block now waits for no replica. It must reach both of its stalled replicas, and not the third |
| `TestConstantRoundTimeNeitherPreventsAFlushNorPrunesByTheLocalClock` | `compute/state` | Only renamed, with "commit" for "flush". The assertions are the same |
| `TestRetentionAppliesToRoundsThatNeverFillAMemTable` | `compute/state` | The same |

## Failures

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| `make test-race` times out in `internal/compute` | `-cpu 1` does not lower `-parallel`, which defaults to the number of cores. Ten networks with real timeouts then share one thread under the detector | `-parallel 2` |
| `TestChangeOfFeedDelayOmitsNoRound` got round 7 instead of 5 | A validator that had sent nothing yet started at its newest block, also if the delivered ones were older. The node then had to fetch the skipped rounds | The follower opens that stream again after its delivered blocks. `TestNewFeedOmitsNoRoundThatItsValidatorHolds` gave the same symptom before |
| `TestHostIsUnreadyAndNoCopyUntilItHoldsTheCodeInForce` | **A bug of the product.** If the first read of the descriptor timed out, the host knew of no code in force, and asked for a seat without it. Governance counts such a host as a copy of the module | A seat needs a descriptor that was read. The first statement waits up to 10 s for it, so that one timeout withdraws no restarted host. `TestHostThatCannotReadTheDescriptorInForceIsNoCopy` failed before |

The last row came from repeating the overloaded race run: `running` failed that way, and `retired` by a timeout. The log of the original failure is lost, so either may have caused it.

## On two cores

The 21 test packages of `internal/compute`, `client` and `internal/validator` ran in random order, three processes on each pair of cores, for about eight minutes.
All 178 runs passed, at least six of each package.

A run of all unit packages on two cores then hung in `TestPowerLossAtAnyWriteIsNotDamage`. Pebble's `MemFS.ReuseForWrite` takes a read lock twice, so it
deadlocks with a `CrashClone` on a compaction's goroutine. `storetest.Disk` already prevented that for `Link`, and now does for both. Three tests that cloned a
plain `MemFS` beside such calls use it. `TestCrashCloneDoesNotDeadlockWithLinkOrReuse` hung before.
