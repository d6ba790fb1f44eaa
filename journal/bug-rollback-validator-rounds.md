# An intact validator joined a second chain whose height an earlier release had pruned

Listed as open by the model that wrote [the fix for hosts](bug-rollback-pruned-height.md), and then shown with real processes. Under 50018ec, all nodes
but one validator returned to a snapshot and pruned the lost height. After the upgrade the intact validator synced and became ready, and `get` returned the old value.

**Cause.** A validator reported only its latest block, for which the others had no fingerprint.

**Fix.** Before it requests a sync, a validator reads the network's tips and the beacon output of its own epoch, with proofs. It compares its newest round of each
runtime with the tip, or with the round proofs of over a third of the validators. At a conflict it halts, and reports that round, which halts the others.
Every release keeps beacon outputs for ever, so the validator also keeps its data beyond 512 rounds if the lost blocks include the seal of its epoch.

A validator on the network's chain finds no conflict, and sends no further report. A state older than its own only postpones the sync. It halts only at a block that would count as a report.

**Rejected versions.**

- Reporting every runtime's newest round to every validator. With 40 runtimes and 100 validators that is 4,000 reports within the sync's timeout of 15 s.
- Fetching each round proof from any one validator. That could be the validator itself, or another intact one.

**Tests.** `TestIntactValidatorReportsItsLostRoundInsteadOfSyncing`, `TestValidatorWithALostBeaconOutputHaltsInsteadOfSyncing` and
`TestOneValidatorWithoutAConflictHidesNoLostRound` failed with the comparison disabled. The other tests in `network_history_test.go` cover the cases that must halt nobody.

**Reruns.** With real processes and `retained_blocks = 32`, one run each:

| Case | Result |
| --- | --- |
| 130 later writes, before the fix | The intact validator syncs, and the old value is served |
| The same, after it | All four validators halt |
| Without the rollback | The validator syncs, and the confirmed value is served |
| The other three still run 50018ec | The intact validator halts. The others serve the old value |
| Three lost epochs, 560 later writes | The intact validator halts at the beacon output. The others serve the old value |
| The same without the rollback | The validator syncs, and the confirmed value is served |

**Cost.** A sync of a validator with a state starts later by three ledger reads, and one round trip for each runtime that is 1 to 511 rounds ahead. Each validator
may be asked for those proofs. The halt is not stored. A restarted validator compares again, and syncs if the second chain has passed the 512 rounds meanwhile and has its beacon output.

An independent test (a model) found that no test covered the call before a sync. `TestLaggingValidatorRequestsASyncOnlyWithoutAConflict` fails without it.
