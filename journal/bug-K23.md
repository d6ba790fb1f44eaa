# K23: addresses that nobody can dial

Found by an independent test (a model). `0.0.0.0` and port 0 could be registered.

**Fix.** `node init` and `node update` refuse them. Only a node's own member writes its address, so the ledger needs no new rule.

A second independent test (a model) still registered `0:7000`, `00.0.0.0` and the broadcast address. Those and multicast addresses are now refused too.

**Test.** `TestNodeInitRefusesAnAddressThatNobodyCanDial` fails with the binary of 50018ec. No cost.
