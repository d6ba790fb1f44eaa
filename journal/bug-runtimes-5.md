# Transactions with many seeks stopped a runtime

Found by an independent test (a model). Twelve transactions with 16,000 seeks each arrived together, and no round was finalized
for 90 s. It showed in two runs on a loaded machine, and not in two others.

A round took longer than the 3 s after which members propose their own. Each member then executed all of those proposals, one
after another, and went on after their epoch had ended. The batches never shrank, because no round failed.

| Work that no fuel paid for | Fix | Test |
| --- | --- | --- |
| Executions of abandoned proposals | Cancelled after 3 s if the epoch has ended or another round is finalized | `TestSlowExecutionIsCancelledOnceItCannotLeadToAVote` |
| The next batch was as slow | An execution of 3 s halves it, counted in executed transactions | `TestBatchesShrinkAfterASlowExecution` |
| Each seek read 32 rows | One row, and then 4, 16 and 32 while a scan continues | `TestSeeksLoadLittleMoreThanTheyPayFor` |
| A seek loaded the next value, of up to 1 MiB | No reading ahead once such values exceed the requested bytes by 1 MiB | The same |
| Speculative executions past the round's end, or repeated after a conflict | Only the oldest transaction runs once they have used 500 million units | `TestFuelOfDiscardedExecutionsIsBounded` |

No fuel and no result changes, so all of this applies to every engine version.

Each test fails with its fix turned off. The reproduction script passed in its first rerun, at a load average above 100: the other
account waited 10 s. Three more runs, at load averages of 58 to 74, also waited for all twelve calls:

| Binary | One call alone | The other account waited | Calls with an outcome |
| --- | --- | --- | --- |
| Fixed | 1.0 s | Under 1 s | 12 within 10 s |
| 50018ec | 2.0 s | 67 s | 2 after 115 s |
| Fixed | 2.0 s | 10 s | 12 within 60 s |

Cost: a scan of 32 rows takes four requests in place of one. A cancellation can restart the guest process. Neither was measured.
Each seek is still a round trip between two processes, which a busy machine makes slow.
