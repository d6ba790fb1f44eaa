# An outage quarantined a valid transaction

Found by an independent test (a model). After 48 s without a quorum, the proposer withheld a transaction for 42 s more.

Every refused round of one transaction made its quarantine four times as long, on challengers too. It now grows only if the
execution failed, or if another round of that leader reached a quorum during the quarantine.
`TestLeaderRetriesATransactionPromptlyThroughoutAnOutage` covers a proposer and a challenger, and failed before the fix.
In one rerun of the script, the delay was 3.1 s.

Cost: in an otherwise idle runtime, a transaction that only the other members fail on is retried 5 s after each refusal.
Two outages that each end within a quarantine of the same transaction, under other traffic, can still delay it for 20 s.
