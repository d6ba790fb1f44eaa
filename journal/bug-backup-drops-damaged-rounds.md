# An offline backup silently omitted the rounds after a damaged record

Found by an independent test (a model), as a regression of [the fix for damaged logs](bug-state-with-damaged-log.md). After a kill and two
damaged bytes in the write-ahead log, `backup --offline` wrote round 11 of 22 and exited with 0.

**Cause.** The salvage takes an unreadable round for the end of the log. That suits a start, which then asks the ledger, but the backup has no such check.
[The next fix](bug-state-without-its-round.md) had the same mistake: if a newer `state.damaged` failed its verification, it silently took the older state.

**Fix.** The backup needs evidence that no later round existed: each damaged log opens, lacks no synced record after the correction of flipped bits, and
ends at or before the backup's round. Beside a `state.damaged`, the intact log must end there too. Otherwise the command writes what survives, since
the node may be the only holder, and exits with an error. As before, it replaces no backup of a later round.
Asking the validators for the tip was rejected: the chain may have stopped, and a lagging one would confirm an old round.

**Tests.** `TestOfflineBackupReportsRoundsThatDamageHides` and `TestOfflineBackupReportsANewerStateThatItCannotUse` fail with the check disabled.
`TestKilledNodeGivesABackupWhenNoValidatorIsLeft` covers the exit status.

**Cost.** Each damaged log is read once more. The error also appears for a node that has caught up since, until it deletes that log.
