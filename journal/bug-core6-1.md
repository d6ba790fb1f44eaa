# One validator hid protocol 1's set changes by answering late

Found by an independent test (a model). After the sets A, B, A under protocol 1, one validator sent an empty page of changes just before the call's deadline.
Of 80 genuine receipts, 8 failed against a genesis file that was refreshed under B.

**Cause.** The [survey](bug-K9.md) of the other validators had half of the time that the first had left, and its failure was ignored. The TypeScript
client ignored it after 2 s. An online backup never read the summary, so it lacked such changes under every protocol.

**Fix.** Neither client uses a routing table before a survey has succeeded. That survey has its own timeout, which doubles up to 16 s. `genesis refresh`
and the online backup wait for it too (`FetchAllChanges`). Reads that emit no changes, such as the status and a node's announcement, still need one validator.

**Tests.** `TestClientRoutesNoRequestBeforeItHasTheChangesOfProtocol1`, `TestBackupFetchesTheChangesOfAValidatorSetThatReturns` and "a survey of the changes
fails at its timeout, which then doubles" failed before. In one rerun of the script, all 80 receipts verified.

**Cost.** On a network that has run protocol 1, a new client that reaches at most a third of the validators serves no request. While that protocol is in force,
this also holds after each change of the registry. Elsewhere `genesis refresh` and a backup make one more ledger read.
