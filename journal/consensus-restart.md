# Restarting consensus after a third of the validators is lost

## Problem

Wiping two of four validators ended a network for good: a validator without its signing state signs only above a block with its
nonce, and no such block can be made. The design was that members certify a new set after a *base* block, under the same chain ID.
A model had checked how the base is selected (6.7 million states for four validators), but not that CometBFT can start after a block without
precommits, with other validators than that block names. [docs/recovery.md](../docs/recovery.md) has the resulting procedure.

## How CometBFT starts after the base

All from the source of v0.40.1. Only the last option was built.

| Option | What the source says |
| --- | --- |
| A new genesis with `InitialHeight` = base + 1 | `LastBlockHeight` is then 0. A crash between saving the first block and its state panics in the handshake (`storeBlockHeight > stateBlockHeight+1`). The log's end marker is 0, the block store is empty, and `InitialHeight` would have to travel with every checkpoint sync |
| `InitialHeight` = base + 1 with `LastBlockHeight` = base | `updateToState` panics on that combination, and `NewState` wants a commit |
| The new validators precommit the base | They learn the base from the plan, so it takes a further offline round, and the commit is no proof for a client |
| The real commit of the base | A locked base has none |
| **An imported state whose last commit is a placeholder** | Nothing compares `LastValidators` with the last block's `validators_hash`, or `Validators` with its `next_validators_hash`. A set of one public key signs the base, and everything after it is an ordinary chain with `InitialHeight` 1 |

It takes the path of a checkpoint sync, and worked at the first attempt: with a locked base, power losses at growing delays, catch-up,
an import after the base and a second recovery (`comet/restart_test.go`). Three things needed care:

- The placeholder's timestamp becomes the next block's time, and anybody can sign another. `checkTimeAfterBase` pins it to the base's time
  plus 1 ms. The second block has the current time, as after any outage.
- `Store` answers for the base's height from its certified copy. That copy must be written before the import: in the first version, a
  crash between them left a base that failed verification, so that `install` could not be repeated. Found by reading; no test cuts exactly there.
- The old key's log and signing position can be above the base, and are deleted.

The locked block and its prevotes come from the write-ahead log, which CometBFT flushes before each signature. A validator whose signing
state has a lock that the log lacks does not count as intact.

## Changes to the design

| Design | Built | Why |
| --- | --- | --- |
| The members are proved against the last block with precommits, the base or its parent | Against the base, which always has a quorum of its own set: precommits, or the prevotes of the lock | One case instead of two, and the parent may have another set. Honest validators prevote only their own `app_hash` |
| The certificate is a field of the change | It is a field of the `SignedBlock` | Feeds, round logs, backups and receipts carry blocks, so none of them changed. A receipt of the base needs no change at its own height |
| The first block holds the certificate as a transaction | No transaction. The recovery is applied offline with the base, and the members sign the resulting root | No proposer can forge or omit one, and each signer has executed it before, so an invalid set is refused before anybody is bound |
| Validators execute through the base | All install from one snapshot file | With 2 of 4, an empty validator is needed for the first block, but checkpoint sync needs a running chain. Intact, lagging and empty validators now take one path. The cost: blocks before the base are deleted everywhere, except the proofs of each runtime's latest 512 rounds |
| The operator key signs the report | A separate `recovery sign` does | The node's machine never needs that key |
| A report counts for its validator | For the consensus keys that it has stopped | A report from before an earlier recovery, or from a validator's former directory, then counts for nothing |
| One plan for each stopped set | For each number of recovery | Two plans around a validator change have different sets |
| Receipt format 2 | Still 1 | The released reader rejects the unknown field before it reads the version (tried) |

The stop deletes the consensus key and leaves `keys/recovery.toml`, so neither a restored `data/` nor an earlier binary signs again. `install`
removes that file last, and never runs again without it: the new key may have signed by then.

Cases that the design had not covered:

- If the base names another set, a client may know that change already. The recovery supersedes it, so clients fetch from one height lower,
  and the ledger subtracts up to two counted changes whose sets never sign. Stepping back on every fetch cost the TypeScript client a request, which a test
  counts; it steps back only after a fetch has failed.
- A repeated `report` after `install` would have deleted the only keys that can make the first block. It is refused until there is one.
- A precommit in the highest commit shows that a lower report comes from an old disk. Such a report does not count.

## Results

On three shared cores, one run each unless stated.

| Run | Result |
| --- | --- |
| 2 of 4 wiped, idle, `devnet recover` | All nodes ready after 2.1 s |
| 2 of 4 wiped at 200 tx/s; `devnet recover` killed at growing delays; then all validators killed, and one restored with its old keys | 4,064 of 4,064 finalized, history correct, longest stall 12.3 s |
| 12 of 30 wiped at 20 tx/s | 23 s until all were ready; 1,157 of 1,157 finalized, history correct, longest stall 20.1 s |
| 2 of 4 wiped in a killed devnet of 6afa18a | The base was only locked. Receipts from before and after verify; the old binary rejects the later one |
| The home on a loop-mounted ext4, shut down without flushing its journal (`EXT4_IOC_SHUTDOWN`) at growing delays during `devnet recover`, three seeds | All three completed after 105 such power losses in total: 68 before the plan existed, 23 before or during the installations, and 14 after them. Receipts from before and after verified |
| 100 validators | The network made no second block in six minutes on these cores, before any fault. 40 of 100 is tested only on the real ledger without processes |

Of 15 mutations of the new rules, the tests caught 11, and three more after they were extended. The last reverses the order in which a
validator's own quorums are tried; the lock's round still bounds that choice.

A wrong guess: a host that returns with a discarded block was expected to make the validators log `validator halted` at once. While their chain is
below that block they log `not voting` instead, since the first new block has the base's time and contradicts nothing. Both stop the chain.

## Done

- The restart of CometBFT, the locked block, and their assumption in `comet/doc.go`.
- The certificate in `verify` and in the TypeScript client, with 23 shared vectors. Both refuse a recovery that discards a verified block.
- The ledger's part: new keys, suspension of absent validators, the end of pending changes, a new beacon, and protocol 4 from 1, 2 or 3.
- `maren recovery report`, `assemble`, `sign` and `install`, and `maren devnet recover`.
- Tests on real processes, in `e2e/lost_validators_test.go` and `e2e/typescript_test.go`: the page's commands with a lost disk, lost keys and a lost directory; load with a checked history;
  kills during `install` and `devnet recover`; a receipt in a locked base; checkpoint sync and an empty host afterwards; a second recovery; a returning
  old validator; an absent validator and its reinstatement; pruning of the base; a late host with a discarded block; the TypeScript client.

## Remaining

Items 1 and 2, the review, a base at a halt height and `maren status` were [done later](checking-recovery-and-upgrades.md).

1. Run 40 of 100 on real processes under load, on enough cores.
2. Make the power losses a test. The run above was a script that needs root; the tests only kill. It takes a `vfs.FS` in `validator.Stopped` and `nodedir`.
3. An independent check of the promises under load, and a review of this code. One model wrote both the code and its tests.
4. The rules of [validator-set-rules.md](validator-set-rules.md).
5. A recovery whose validators never make a block cannot be replaced, because a base has one certificate. A numbered certificate would allow it, but
   would also let the base's members override a refreshed genesis file.
6. A plan admits no new validator name and no set below four. A network of four members cannot recover if one member is gone for good.
7. Untested: a base at a halt height, `--address` in a report, and the explorer in a browser.
8. The state at the base's height cannot be synced, since its commit is the placeholder. A syncing validator waits for the second new block.
9. If the only validator with the highest commit has just synced to it, no snapshot has the state before the base, and the plan is refused.
10. A late node's block is compared with the base by fingerprint for 65,536 heights. Below that only its time is, until it reports to running validators.
11. `maren status` does not show a recovery. `buf.yaml` exempts `recovery.proto` from the check for breaking changes; remove that at the next release.
