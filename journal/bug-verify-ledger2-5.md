# verify-ledger2-5: a validator's new directory fell behind while the old one ran (fixed)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). The directory got power, but fell further behind with each epoch.

**First cause.** Peers push their votes to the old directory, so nothing showed the new one's lag, and gossip delivered about one block per second,
which prevented a stall. A validator with a pending node key and no recent votes now asks a peer for blocks every 100 ms.

**Second cause.** The streams to a running old directory outlasted the activation, since only a new stream consulted the registry. A change of address or node key now resets them.

**Tests.** `TestPendingDirectoryFetchesBlocksWithoutVotes` and `TestLinkFollowsAValidatorWhoseOldProcessKeepsRunning`.

**Cost.** Ten requests per second from each pending directory, and one new stream per peer at the activation.
