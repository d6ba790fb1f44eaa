# A paced account stalled at a host that could not reach the proposer

Found by an independent test (a model), as verify-rounds-2. 50018ec has it too. While an account was paced through one host, 23 of its 24 transactions
at another expired. The client was pinned to that host, whose link to the proposer was cut. It got a proof of each expiry.

**Cause.** Alerts were that host's only path to the proposer. It raises none for a paced account that has had an outcome in the last 2 s.

**Fix.** After 2 s, the host relays such a transaction through one other member, as an ordinary forwarded transaction. Earlier releases also hold and
repeat those, and no seat judges the proposer by them. A backlog that the proposer serves in order is not relayed. The outcome of a later
transaction does not count as that, since a client may have repeated it at another host.

| Attempt | Wait in the test, against 4 to 5 s with the link |
| --- | --- |
| 256 KiB every 400 ms, oldest first | 14 s |
| 1 MiB, first attempts first | 11 s |
| **Also, the member forwards it ahead of its own repetitions** | 7 s |

**Tests.** `TestPacedAccountIsServedAtAHostThatCannotReachTheProposer`, `TestPacedBacklogThatIsServedInOrderIsNotRelayed` and
`TestOnlyClientEntriesAreRelayedWithExponentialBackoff`.
On real nodes, with the link cut, all 12 calls at that host exceeded their timeout of 15 s. With the fix, each took under 4 s, at the same pace.

**Cost.** A paced transaction that waits behind another host's backlog is copied to one member after 2 s, and to five after a minute.
A host sends about 2.5 MiB a second more at most, so one without a link gets less than the full pace.
Two imports of one account through two real hosts took 30 to 100 s with the fix and 39 to 81 s without, in four runs each on an overloaded machine.
The nodes used about 15% more CPU time. The proposer changed once, with the fix, at a load average of 300 on 8 cores.
