# Alerts prolong a backlog (open)

An independent test (a model) found it; see independent-checks-promises.md. In the simulator, after a halt of 10 s on slow hosts, 93% of
the transactions took over 2 s with reserve seats and 77% under protocol 1, which has none
(`TestOpenBugAlertsToReserveSeatsProlongABacklog`).

Repeating alerts only to the proposer was rejected by argument: their origin must keep sending to all seats, and under a
backlog every host is an origin.

| Tried in the simulator | Late share | Verdict |
| --- | --- | --- |
| Alerts go only to primaries and backups | 77% | Confirms the cause, but reserve seats need alerts to vote for a challenger |
| The same, only under a backlog and within 1.5 s of a round that those seats alone have certified | 85% | Not kept. The test still fails, and reserve seats would judge a faulty proposer later, which weakens the bound on censorship |
