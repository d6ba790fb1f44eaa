# verify-ledger2-1: two overdue rotations postponed each other for ever (fixed)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). No release had it.

**Symptom.** Two of four members published new directories in different epochs, and started both within a later one. Neither got power.

**Cause.** If too few validators would stay unchanged, an activation postponed all overdue rotations, so the next one had the same input.

**Fix.** `limitOverdueRotations` admits them one by one while a quorum stays unchanged. The oldest goes first, so repeated overdue rotations of one member cannot starve another's.

**Second cause.** The case still failed: the second directory got power, but fell further behind with each epoch. Peers push their votes to the old
directory, so nothing showed its lag, and gossip delivered about one block per second, which prevented a stall. A validator with a pending node key
and no recent votes now asks a peer for blocks every 100 ms.

**Third cause.** The streams to a running old directory also outlasted the activation, since only a new stream consulted the registry. A change of address or node key now resets them.

**Tests.** `TestOverdueRotationsTakeEffectInConsecutiveEpochs`, `TestPendingDirectoryFetchesBlocksWithoutVotes`, `TestLinkFollowsAValidatorWhoseOldProcessKeepsRunning`.
