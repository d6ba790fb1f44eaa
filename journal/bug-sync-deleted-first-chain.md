# An intact validator deleted the first chain and joined the second

Found by an independent test (a model). Three validators and all hosts returned to a snapshot, and the fourth validator
started 15 s later. It could not apply the others' blocks, ran a checkpoint sync, and became ready. A confirmed write was gone.

## Cause

Only compute nodes reported evidence. A validator took every stall behind a higher block for lag, and the sync replaced its
blocks without comparing them.

## Fix

- A validator reports its latest block, and any stored evidence, at its start, while it is stalled or halted, and before it
  requests a sync. A verified conflicting answer halts it too. A halted validator requests no sync.
- The sync itself counts a source only if that source finds no conflict with those blocks, because a request survives a restart.
  A lying source only withholds its own answer. A validator whose state alone has diverged still syncs.
- Pruning hid a conflict once the second chain was `retained_blocks` ahead. Validators now keep the first block after each gap
  of 3 s in block time. A second chain starts with such a gap, so that block is later than the lost blocks above it.

## Tests

`TestIntactValidatorKeepsItsBlocksAndHaltsASecondChain` and `TestLostBlockConflictsAfterItsHeightIsPruned` cover the fix; an independent test (a model) saw the first fail on the parent commit, where the second does not compile.
In the tester's script all four validators now halt, and none syncs (one run, and one with `retained_blocks = 32` and the height pruned).

## What remained

A rollback still went unnoticed if the lost blocks ended below the gap, if every validator had synced since, or if two thirds of
the consensus keys were replaced. [A later fix](bug-rollback-late-evidence.md) covers those.

## Cost

A stalled validator connects to all others every 2 s. A sync starts up to 4 s later if a validator does not answer. The archive
grows by one signed header for each outage and each restart.
