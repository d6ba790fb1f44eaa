# known-6: an upgrade with other `admins` changed nothing

Found by an independent test (a model). The vote printed the new admins and "enacted", but no role changed.

**Cause.** Only round 1 grants the descriptor's admins their role, and nothing refused a later change.

**Fix.** `governance propose` refuses it under every protocol, and the ledger under protocol 3. Applying the change would give the
members a new power over roles, and could undo an admin's later revocation.

**Tests.** `TestUpgradeCannotNameOtherAdmins` fails with the gate off. `TestEveryoneAssemblesTheSameGenesis` covers the command.
The reproduction passed in one run.

**Cost.** The admins can no longer be changed between a runtime's creation and its first round either.
