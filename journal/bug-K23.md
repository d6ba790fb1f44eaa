# K23: addresses that nobody can dial

Found by an independent test (a model). `0.0.0.0` and port 0 could be registered.

**Fix.** `node init` and `node update` refuse them. Only a node's own member writes its address, so the ledger needs no new rule.

A second independent test (a model) still registered `0:7000`, `00.0.0.0` and the broadcast address. Those and multicast addresses are now refused too.

**Test.** `TestNodeInitRefusesAnAddressThatNobodyCanDial` fails with the binary of 50018ec. No cost.

## A new port

After `node update --address` with a new port, the node still listened on the old one, and stayed ready.

**Fix.** A node dials its registered address until that has worked once. NAT can prevent that, so it then asks peers to
dial it, through the new `AddressService`. If none succeeds and two operators fail, it is unready, logs the cause and
asks for no seat. It keeps the request while no peer is ready, because the ledger protects the last copy only through it.
Earlier releases do not answer, and so make no node unready.

**Tests.** `TestValidatorIsUnreadyAfterItRegistersAPortWithoutAListener`, `TestHostIsUnreadyWhileNobodyCanDialItsAddress` and `TestNodeThatOnlyItsPeersCanDialIsReachable`.
The cost is one handshake at each start.

## A proved failure was forgotten

An independent test (a model) killed one of three hosts after another had become unready for its address, and that one became ready again. A check with too
few answers cleared the failure. It now stays until someone reaches the address or the address changes. `TestInconclusiveCheckKeepsAnAddressUnreachable`
failed before. A host with only one answering peer still never learns of its failure.

## The consensus address

An independent test (a model) noted that it was not checked. A validator stayed ready through the links that it dialed itself. The same check now also
needs a TCP connection to that address; another program's listener there passes it. The case `consensus-address` of
`TestValidatorIsUnreadyAfterItRegistersAPortWithoutAListener` failed before. The cost is one connection at each start.
