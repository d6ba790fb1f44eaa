# Alerts prolong a backlog (open)

An independent test (a model) found it; see independent-checks-promises.md. In the simulator, after a halt of 10 s on slow hosts, 93% of
the transactions took over 2 s with reserve seats and 77% under protocol 1, which has none
(`TestOpenBugAlertsToReserveSeatsProlongABacklog`). Other differences between the two were not ruled out.

Repeating alerts only to the proposer was rejected by argument: their origin must keep sending to all seats, and under a
backlog every host is an origin. No fix was built.
