# Alerts: censorship, replacement and pacing

A model found these by reading. One of three is fixed, for the alerts of one account.

**Replacement.** In the simulator, 400 alerts a second that bypassed the proposer got it replaced: the seats judged it by more
alerts than they could repeat to it. A longer `maxAlertGap` did not help. A seat now counts eight alerts of an account, and holds
the others as forwarded transactions. `TestMoreAlertsThanTheProposerCanAdmitDoNotReplaceIt` has the scenario that failed.
A flood from many accounts with a role was not tried.

**Pacing, open.** Alerts sent to the proposer suspend pacing (`TestOpenBugAlertsOfOneHostSuspendPacing`). It cannot tell
them from those by which seats judge it. Dropping a paced account's alerts at every seat was rejected from reading, and not built. Alerts
enter beyond the pool's limit, so each drop would free their budget while the entries stay. And a proposer that refuses an alert
which a seat still counts would be replaced.

**Censorship, open.** Any outcome of an account without a role excuses the alerts of all of them
(`TestOpenBugProposerCensorsAnAccountWithoutARole`). No fix was tried.

Two leads from the refused speed work did not show: `TestAlertsOfOneAccountCannotFillThePoolOfASeat` and
`TestTransactionInACertifiedRoundIsStillAlerted` pass.
