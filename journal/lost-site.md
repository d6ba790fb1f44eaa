# The client when a site is lost

## Problem

The peak run cuts one site off without resets. A client there loses every near host at once, and any other client may lose the
proposer. Validators are not on a call's path: the routing table is refreshed in the background, and stays valid for a minute.

The client pinged a host only once a request was overdue. Its alternatives were the best host of each role, which are all near, and one
at random. Meanwhile the failover moved every transaction to the next near host, which was just as dead. And a generator's
route with one or two requests counted as one of thousands of small clients, which wait 1 s before they connect to another host.

## Changes

| Change | Reason |
| --- | --- |
| A check starts with the next request once a host has answered nothing for 150 ms | The hedge delay is the slowest usual latency, 450 ms or more at full size. No timer is needed |
| The alternatives cover three regions, and are pinged after half of the timeout | One of them is outside the lost site, and connects meanwhile |
| A near alternative is judged even if it had no connection | Otherwise the transactions went to it next, for a second detection |
| The proposer is pinged too, and no failover happens while it is silent | The entry host is healthy then, and the next connected host was the dead proposer |
| A request's first hedge causes no failover during a check | The check knows more. Later hedges do, because a host can prolong every check |
| A client with 64 running calls is never small | |
| The proposer's budget for repeated transactions has a burst of 500 ms, and excludes the wait for its log | Clients without a near host ask the proposer for their pending receipts, and were refused at full size. Not measured |

The site's return needed two more rules, found by reading the code after a full-size run in which the return was worse than the cut.
A near host that the client had never used was not demoted, so it got all requests as soon as it accepted a connection, 20 s behind.
An unreachable near host now counts as silent. And one timely probe restored a host whose machine was still saturated by its catch-up.
After 5 s of silence it now needs two, 5 s apart; the distant host costs 15 to 30 ms meanwhile. Only a test of the route covers these.

Moving a request takes no token of the hedge budget, and happens once, so the extra load is what was in flight.

## Measurements

`go test ./client -run '^$' -bench LostHosts`: 1,000 tx/s to five mock nodes that answer after 200 to 400 ms, of which the three near
ones stop. A transaction that was about to be answered needs 400 ms, the detection, and 400 ms more.

| Client | Slowest transaction, ms | Repeated requests |
| --- | --- | --- |
| Before | 1,985, 1,765, 3,625 | 2,158, 1,918, 2,959 |
| Without judging near alternatives | 1,281, 1,313, 1,349 | 1,486, 1,429, 1,516 |
| All changes | 991, 1,033, 976 | 687, 699, 620 |

The dead hosts were demoted 206 to 276 ms after they stopped. The other changes were not measured one by one.

`bench/lost_site.sh` pauses the proposer's quarter of twelve compute nodes and four validators at 1,000 tx/s. The slowest transaction
of that second took 363 ms before and 372 ms after, and the slowest read 85 and 78 ms, in one run each. Both histories were correct.

The guess was that this would show a gain, and so would a mock network in which two of five equally near hosts stop: 943 to 969 ms
before, 910 to 1,049 after. **With equally near hosts the failover was already as quick as the check.** Only distance makes the client
choose dead hosts in a row. The machine's kernel had no `netem`, so real processes were not measured with distances.
