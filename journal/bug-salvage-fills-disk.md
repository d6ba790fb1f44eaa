# The copy from a damaged round log could fill the disk and stop the node

An independent test (a model) left it as a lead, and a developer (a model) reproduced it. A host had 30 MiB free, and one runtime with a damaged `MANIFEST` in a
round log of 55 MiB and no state. Its start ended with `no space left on device`, which also stopped its three other runtimes.

**Cause.** A start copies the rounds above the state from a damaged log. Unlike a sync and the copy of older receipts, it never checked the free space.

**Fix.** The copy stops before a round if less than the sync's reserve is free, and also less than 128 MiB plus four times what it has copied. The runtime then waits
beside the feed until the reserve is free, and the copy resumes. Meanwhile it refuses with `SYNCING` and is unready. Waiting inside the copy would have
blocked the feed of every runtime, and requiring the reserve for a few rounds would have kept a runtime down for no reason.
The first version lacked the 128 MiB. The node survived, but Pebble's preallocation briefly took the last byte.

**Test.** `TestCopyFromADamagedLogWaitsForDiskSpace`. On the devnet another runtime served, and the damaged one recovered without a restart once there was space.

**Cost.** One `statfs` for each copied round. A waiting runtime serves no peer and has no `maren_sync_disk_full`; an offline backup still works.
The creation of the empty log and the copy of saved proposals have no guard.
