# operator-3: a second `node update` reverted an address

Found by an independent test (a model). With a key rotation and a new address pending, another `node update` published the old address.

**Cause.** The command took only the sequence from the pending registration, and the rest from the one in force.

**Fix.** It starts from the pending registration. An address that comes with new keys still applies with them: applying it
at once would cut off the old machine of a planned move. docs/ledger.md now says so.

**Test.** `TestNodeUpdateKeepsTheAddressesOfAPendingRotation` failed without the fix. The reproduction passed in one run. No cost.
