# Combining the parts of protocol 4

The [margin quorum](margin-quorum.md) with [upgrades without a halt](upgrades-without-a-halt.md), the
[recovery](consensus-restart.md) and [proposer reputation](proposer-reputation.md) were built apart. A model cherry-picked
them in that order. Regenerating the protobuf code and the explorer's bundle changed nothing, and no field number,
key prefix or hash domain collides.

## Conflicts

| Where | Resolution |
| --- | --- |
| `internal/ledger/version.go` had two functions that begin a version | One, `beginProtocolVersion`, serves markers, activations and recoveries. The base executes under the earlier version, so `protocol_start_height` is the block after it. `TestRecoveryBeginsProtocol4` |
| The schedule across a recovery | `RestartAfter` imports none and deletes the old ones, so intact and empty disks agree. The first block holds the placeholder's commit, so the five turns that it assigns follow the rotation. `TestScheduleStartsAgainAfterARecovery` |
| The schedule when protocol 4 begins without a halt | No change. The summary before each block selects reputation, however the version began. `TestUpgradeFromProtocol3NeedsNoHalt` crosses that block, but does not inspect proposers |
| A recovery before or at a scheduled halt | It begins protocol 4, where signals replace no halt, so the validators stop there. Read in the code and documented; not tested |
| `e2e/typescript_test.go`, `docs/versions.md` | Both sides are kept |

The first two tests fail if their resolution is undone.

## Checks

On 20 cores of a shared machine.

| Check | Result |
| --- | --- |
| `make lint` | Passes |
| `make test`: unit tests and the TypeScript client | Pass. An earlier run of the unit tests had the second failure below |
| `make test`: end-to-end tests, one run | **One fails**, see below |
| `make test-upgrade`, one run | Passes |

## Failures

1. `TestChainResumesUnderLoadAfterTwoOfFourValidatorsLoseTheirDisks` timed out in `waitForRounds("kv", 1)` after `devnet recover`,
   while the new validators kept making blocks. The likely cause is that its load of 20 s had been finalized before the command
   returned, so that no further round was due. A run with 17 s of delay before the recovery reached that state: all 4,064
   transactions finalized with a correct history, the round number stayed, and a new call advanced it. The failed run's history
   was not kept, so a stalled runtime is not excluded there. The test should require a receipt with a certificate instead, and
   keep load running for the crash that follows.
   Three later runs settled it. In one, the interrupted recoveries took 20.4 s: the load had exited with every request finalized, and the round
   stayed at 105. In the others, 13 and 16 s, rounds followed. The load now lasts until the test ends it, and all four runtimes must
   finalize 20 rounds after the recovery and after the crash.
2. `TestMissingGroupOfABusyRuntimeExposesItsSource` in `internal/ledgerclient` timed out once, at low priority on a busy machine. It does so
   without protocol 4 too: in 1 of 60 processes that shared one core, and 20 of 120 timed out or failed. Traces show that it silences
   the first ranked validator even when another is the source, and then waits for ever. One trace shows the source's state timeout
   coming first; that cause was not followed up.

## Not run

- `make test-race`, `test-arm64`, `test-browser`, `test-deployment`, `fuzz`, `simulate` and `fault-test`.
- The commits before the last one by one, any run at full size, and an independent check of the promises under faults.
- A recovery of a runtime with reserve seats, or at a base that begins a version after 4.
