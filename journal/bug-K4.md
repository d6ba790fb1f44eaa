# K4: a runtime retired under protocol 1 stayed unreadable

Known from the changelog. Protocol 1 deleted a retired runtime from the registry, so no node hosted it, although the files remained.

**Fix.** Under protocol 3, `--set-hosts` registers it again as retired, with its [last descriptor](bug-operator7-1.md). The members must name
the hosts, because those of that descriptor may have lost their right to the data since.

**Tests.** `TestRuntimeRetiredUnderProtocol1GetsHostsAgain` fails with the gate off. `TestVoteKeepsTheOnlyHostWhoseDiskIsIntact` reads a
value on real nodes after the same steps under protocol 3. No cost.
