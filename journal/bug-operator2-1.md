# Stopping an idle proposer outdated the backup

Found by an independent test (a model). The successor of a stopped proposer finalized an empty round, so a backup taken
after the last transaction could not revive the runtime.

A challenger proposed even with an empty pool. After a departure it now waits for a transaction. The hosts and the departing
proposer forward to the successor, so a busy runtime still waits for no timeout.

`TestDepartureMakesNoRoundInAnIdleRuntime` and `TestDepartingProposerWaitsOnlyForItsTransactions` failed before the fix.
`TestProposerHandsOverBeforeItShutsDown` and `testdata/departure.txt` required the empty round, and now require the takeover
with the first transaction. The script passed in its one rerun. A rolling restart at 200 tx/s had a longest stall of 368 ms.

Cost, by reading: if the proposer stays down for over 30 s, the next transaction waits about 600 ms for a takeover.
Members of earlier releases still make the empty round.
