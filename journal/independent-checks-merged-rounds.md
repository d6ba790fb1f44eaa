# Independent checks of the merged round protocol

A model that wrote none of the code read `internal/compute/round` against release 6afa18a: the alert rules, the
[handover](faulty-proposer-at-a-handover.md), the [withdrawal](slow-proposer.md) and the changed tests. All figures are from the
simulator. It found no wrong result, loss or panic.

## Defects

Each has a test that failed before its fix.

| Defect | Before | After | Test |
| --- | --- | --- | --- |
| A vote that fell due during a withdrawal was never cast. If the quorum needed it, the round waited for the seats' timeout | 8 of 24 seeds stalled for 3.1 to 3.4 s | None for 2 s | `TestWithdrawalFromACommitteeWithoutASpareSeatCostsOnlyItsDuration` |
| Only members get a proposer's votes, so other hosts took it for departed for 30 s. When it led again, they forwarded to the wrong member | p90 of 606 to 654 ms in four seeds | 376 to 388 ms | `TestHostsForwardToAWithdrawnProposerOnceItLeadsAgain` |
| Each member had its own interval between withdrawals. Five voters with a false pace sent the role around the committee, and back to themselves | 15 to 17 withdrawals in 37 s, p90 of 3.7 to 4.0 s in four runs | 3 or 4, and 1.4 to 2.1 s. Without any withdrawal: 0.8 to 1.3 s | `TestFalsePacesCauseFewWithdrawalsInTheWholeCommittee` |
| A healthy proposer withdrew if its voters were distant and the validators fast | 4 of 3,500 seeds failed `no-takeover` | None of those, and none of 2,000 seeds without a fault | `TestProposerDoesNotWithdrawBecauseItsVotersAreDistant` |
| It also withdrew after a block that was late for all members, because it compared its new mean with the voters' older ones | 1 of 3,000 further seeds failed | None of another 3,000 | `TestProposerDoesNotWithdrawBecauseOfABlockThatIsLateForAll` |
| One pending alert limited a host to eight further accounts a second, where 6afa18a alerted 80. That is a variant of the expiries in [bug-K19.md](bug-K19.md) | 200 transactions of 20 accounts took 7.2 s at a host that could not reach the proposer | 3.8 s; 3.1 s in 6afa18a | `TestPendingAlertDoesNotHoldBackTheFirstAlertsOfOtherAccounts` |

The faster alerts begin only once an account has waited for 1 s, so that an ordinary takeover causes no more of them than before.
The two fixes for a healthy proposer can delay a right withdrawal by about a round. No fix was measured at full size.

One fix was rejected by argument: no withdrawal unless a quorum remains without the stragglers. A slow proposer takes all its voters for stragglers, and
has never called a dead backup.

## What remains

- Two thirds of the voters can still make an honest proposer withdraw, and so get terms for faulty seats: three takeovers in each epoch, and then
  at doubling intervals. In 6afa18a they could not. The longest stall in the runs above was 4.6 s.
- A withdrawal pauses a committee without a spare seat for 1.2 to 1.9 s.
- The sum of a proposer's excess does not expire, so it may withdraw after its slowness has ended. That was only read.
- The bound of docs/rounds.md still adds 2 s of alerts for each competing account, which that of 6afa18a did not. No smaller term was proved.

## Checked without a finding

| Subject | Method and result |
| --- | --- |
| The fixes of bug-K14.md, bug-K19.md, bug-later-alerts.md, bug-verify-rounds2-1.md, bug-core-2.md and bug-core2-1.md | Read in the merged code. Their tests exist and pass. The other `bug-core*` files concern other mechanisms |
| A withdrawal around a handover, a shutdown, or the crash of the proposer or of a primary | 32 runs each, in steps of 100 ms. The slowest transaction took 744, 826, 1,014 and 1,087 ms, against 756, 694, 1,014 and 1,092 without withdrawals |
| `Pace` | Both fields are 32-bit microseconds, so no sum overflows. A large value only prevents withdrawals. The adversary now sends the smallest, the largest and none, with departures |
| `Handover` | Read. Members who send it falsely cost the rounds in flight, once in an epoch |
| `DisputedProposal` | Read. It needs two signatures of the proposer for an unfinalized round of its term |
| Hosts of 6afa18a | Read. They drop both new messages without a penalty, and know the departure and the vote that ends it. The simulator runs only their votes without a pace, and `TestUpgradeWithinProtocol3NeedsNoHalt` passed once |
| The Go client's failover | Read. It repeats signed transactions, at most once in 5 s and once for each stall |

## Released tests

| Test | Finding |
| --- | --- |
| `TestProposerThatIsSlowForAMomentIsNotReplaced` | **Weaker.** It has its 10 s again, with voters that state no pace, beside the short cases |
| `TestOnlyAProposerThatStaysSlowerThanItsCommitteeIsReplaced` | **Weaker.** It no longer needed the complaints. It now runs both ways and requires the cause |
| `TestHeavyAccountIsPacedOnlyWhileALightOneIsActive` | **Weaker.** It allowed 10 transactions more or fewer, and allows 1 again |
| `TestAnswerWaitsUntilItsRoundAndBlockAreDurable`, `TestAnswerNeedsItsStoredBlock` | **Weaker.** Nothing checked which block the API awaits. `TestAnswerWithAProofWaitsForTheDisk` now does |
| `TestHostWithABacklogAlertsOnceASecond` | It had lost the fast alerts, which hid the last defect above. The new test covers them for several accounts; those of one account stay at one a second |
| `TestProposerPacesTheAlertsOfEachSenderSeparately` | The released tolerance, and two more cases. The released cost gives 160 accepted alerts instead of 200, and the same 200 outcomes |
| `TestRepeatedProposalAfterAnOutageConvictsNobodyAndAddsNoStall` | Not in 6afa18a. It has the bound of 042c8e2 again |
| `takeover.txt`, `departure.txt`, `handover.txt`, `delay.txt` | Exact outputs, which follow the documented rules: fewer repeated alerts, and an old committee that finishes its rounds |
| `TestDamagedLogAndPowerLossAllowNoConflictingSignature`, `TestLostWriteAndPowerLossAllowNoConflictingSignature` | Together they cover both released halves. The loss of a write in both copies is an expected failure |
| The fault `torn-log` | It tears every log that the released one did, and the new ones |
| The tests of `client` and of the load tool | Adapted to new names. Two tests of overload hold their refusals until every call is sent, and keep their bounds |

| Name that no longer exists | Replacement |
| --- | --- |
| `TestAlertedEntriesAreNeverHeldAndASeriesOfAlertsSuspendsPacing` | `TestPacingDelaysAlertedEntriesOnlyBriefly`, `TestNoEntryOfASeriesOfAlertsIsHeldBeyondTheAlertDelay`. The rule has changed: such an entry may wait 1 s, within the 2 s that a paced account always had |
| `TestIndexSpansSegments`, `TestMergeIndexesEveryPendingTransaction`, `TestMergeKeepsTheIDsOfLowerRoundsThatAreAppendedMeanwhile` | The merged index is gone. `TestIndexFindsEveryTransactionInOpenAndSealedSegments`, `TestLogKeepsEveryRetainedRoundThroughGapsPruningAndPowerLoss` |
| `TestOpenBugAlertsBeyondTheProposersBudgetReplaceIt`, `TestOpenBugAlertsToReserveSeatsProlongABacklog` | The same scenarios, now required to pass |
| `TestOpenBugAlertsOfOneHostSuspendPacingUnderEngineVersion2` | The same, and `TestOpenBugAlertsOfOneHostExceedThePaceUnderEngineVersion2` for a larger flood |

## Tests on an overloaded machine

Three end-to-end tests assumed that the first proposer stays. `measureReplacement` now starts its calls and its clock once the node has read its fault,
`TestProposerTimesItsBatchesByTheValidatorsSchedule` reads every host's metric, and `TestFalseAnswersMakeNoSeatDiscardItsState` allows for a backup that leads.
They were found by reading, and none was seen to fail. A faulty proposer still withdraws if its own disk stalls for 1 s, which would break the lower bounds of `measureReplacement`.

## A second check of the latest changes

A model that wrote none of them compared these tests with 6afa18a. "Fails" means that it changed the product and saw the test fail.

| Test | Verdict |
| --- | --- |
| `TestProposerThatIsSlowForAMomentIsNotReplaced` | As strict for the seats: it fails with a `maxSlowTime` of 5 s. With default votes it covers 250 ms instead of 10 s, because the proposer now withdraws, as docs/guarantees.md says |
| `TestOnlyAProposerThatStaysSlowerThanItsCommitteeIsReplaced` | Stricter: the released bounds, both ways, and the cause. Only read |
| `TestHeavyAccountIsPacedOnlyWhileALightOneIsActive` | The released tolerance, but 500 light transactions a second instead of 20,000. `TestBusyAccountWithOrdinaryTransactionsPacesACostlyOne` has that rate, and its tolerance is now 1 instead of 10 |
| `delay.txt` | As strict: it fails if a timely vote clears no straggler, or if stragglers are ignored. It passed with a `stragglerLifetime` of 5 s, which a new case detects |
| `measureReplacement` | As strict: both callers check a lower bound, and the clock starts later. Only read |
| `TestProposerTimesItsBatchesByTheValidatorsSchedule` | Not in 6afa18a. Any host may now show the missed block. Only read |
| `TestFalseAnswersMakeNoSeatDiscardItsState` | The same assertions. Spare backups could make the backup a voter, which skips its sync, but it synced in 3 runs of 3 |
| `TestAnswerWithAProofWaitsForTheDisk` | It fails if the API awaits another round. **Weaker** one layer below: without the replica's wait for the log sync, `TestAnswerWaitsUntilItsRoundAndBlockAreDurable` and the replica's tests passed. The new `TestAnswerNeedsItsDurableRound` fails |
| `TestEveryReadIsWithinTheScopeOfItsAccount` | **Weaker.** A preload had replaced the default workload. It now runs both |

| Change | Verdict |
| --- | --- |
| 1,024 streams on a connection (eb39a2a) | **A defect, fixed.** The relay also put 1,024 calls on a connection, of which a node of 6afa18a admits 256. During a rolling upgrade, one address could thus block the calls of others. `TestWaitingCallsOfOneAddressBlockNoOther` failed against such a limit, and now always uses it. The relay keeps 256 |
| Spare backups (6d926e5) | No defect found by reading. With exactly two stragglers, the leader calls two backups while it calls spares, not the "plus one" of docs/rounds.md, so a third late vote costs a vote timeout |
| Probes on a stalled disk (0ce7e54) | No defect found by reading. Each `TimedRead` has at most one goroutine |
| The memory of event streams (61da1a5) | No loss or hang found by reading. A prefetch reserves the size of the previous batch, so after a small one a stream's 32 running requests of up to 1 MiB are hardly counted until they return. Not measured |
