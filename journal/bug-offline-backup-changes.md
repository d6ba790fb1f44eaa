# An offline backup lacked the changes of a validator set that returns

Found by an independent test (a model), as verify-modules-1. A validator was suspended and reinstated under an earlier release. A genesis file that was
refreshed in between then refused a host's offline backup. The original genesis file accepted it.

**Cause.** The command fetched changes only for a set that it did not know, and the last set equalled the first.

**Fix.** It now asks the validators for all changes, and includes them if they lead to its round. It goes on without them, because it
must work when the validators are gone or on a second chain.

**Test.** `TestOfflineBackupFetchesTheChangesThatItsNodeHasNotStored` failed before.

**Cost.** Without validators the command takes 3 s longer, and such a backup needs the original genesis file.
