# A paced account stalls at a host that cannot reach the proposer (open)

Found by an independent test (a model), as verify-rounds-2. 50018ec has it too. While an account was paced through one host, 23 of its 24 transactions
at another expired. The client was pinned to that host, whose link to the proposer was cut. It got a proof of each expiry.

**Cause.** Alerts are that host's only path to the proposer. It raises none for a paced account that has had an outcome in the last 2 s.

**No fix was built.** Sending every overdue transaction of a paced account through another seat would copy an ordinary paced backlog into that seat's
pool. A host could do so only while none of its own clients' transactions gets an outcome.

**Test.** `TestOpenBugPacedAccountStallsAtAHostThatCannotReachTheProposer` is expected to fail.
