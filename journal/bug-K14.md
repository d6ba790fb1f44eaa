# Alerts: censorship, replacement and pacing

A model found these by reading. One of three is fixed, for the alerts of one account.

**Replacement.** In the simulator, 400 alerts a second that bypassed the proposer got it replaced: the seats judged it by more
alerts than they could repeat to it. A longer `maxAlertGap` did not help. A seat now counts eight alerts of an account, and holds
the others as forwarded transactions. `TestMoreAlertsThanTheProposerCanAdmitDoNotReplaceIt` has the scenario that failed.

Several accounts with a role still did it: 4 with transactions of 256 KiB, or 11 with 32 KiB (9 of 36 simulated floods). The proposer refused
the forwarded copies by quota, and a seat repeats only one message of alerts at a time. Now an outcome of an account's oldest alert
excuses its others for 3 s, and seats retransmit each account's oldest alert to the proposer alone.
`TestAlertsOfManyAccountsDoNotReplaceTheProposer` fails without either. The bound for an account is unchanged, since only its own outcome
excuses anything. The cost: a faulty proposer can delay the last of an account's eight alerts by 24 s instead of 3 s.
40 accounts now fail with 256 KiB, and 11 with 1,000 KiB. 40 with 1,000 KiB still succeed, as their oldest alerts exceed the
proposer's whole budget of 32 MiB.

**Pacing, open.** Alerts sent to the proposer suspend pacing (`TestOpenBugAlertsOfOneHostSuspendPacing`). It cannot tell
them from those by which seats judge it. Dropping a paced account's alerts at every seat was rejected from reading, and not built. Alerts
enter beyond the pool's limit, so each drop would free their budget while the entries stay. And a proposer that refuses an alert
which a seat still counts would be replaced.

**Censorship, open.** Any outcome of an account without a role excuses the alerts of all of them
(`TestOpenBugProposerCensorsAnAccountWithoutARole`). No fix was tried.

Two leads from the refused speed work did not show: `TestAlertsOfOneAccountCannotFillThePoolOfASeat` and
`TestTransactionInACertifiedRoundIsStillAlerted` pass.
