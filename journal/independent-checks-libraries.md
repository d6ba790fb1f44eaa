# Independent check: assumptions about libraries

The check was made without having written the code, against the source of the versions in `go.mod`.
The faults here were found by reading. [The check of input](independent-checks-input.md) has those that
were reproduced on a devnet, and everything about gRPC.

## Faults found and fixed

| Fault | Fix | Test |
| --- | --- | --- |
| CometBFT's evidence database was outside the shared log. After a crash it could mark evidence as committed whose block the archive had lost, and the validator would refuse that block for ever. Also, `CheckEvidence` skips the expiry of evidence that is pending locally, so validators could disagree about a block. One Byzantine validator can make evidence at will | The ledger never used it, so blocks hold none. Conflicting votes are logged | `TestConflictingVotesAreLoggedAndNeverEnterABlock` |
| CometBFT logs a peer's message before it checks it. Past 1 GiB in a height the WAL dropped messages, so a flooded validator could forget its lock in a restart and vote against it | It does not vote in a height whose replay is incomplete | `TestPowerLossKeepsTheMessagesOfTheHeightThatPrecededAVote` |
| A proposal without a record reserved the next height's proposal too. This needs a height without an own vote, and no way to cause that was found | Only a vote reserves | `TestSecondProposalWithoutAVoteIsRecorded` |
| One faulty hub could cancel the other's proposal: its own copy entered the duplicate filter and was then dropped | Proposals are filtered on delivery, at the price of assembling each twice | `TestDroppedProposalDoesNotCancelTheOtherHubsCopy` |
| Each invalid vote caused a log line | A rate limit | The first test |

## Assumptions that hold

| Library | Examined |
| --- | --- |
| CometBFT | It flushes the WAL before each signature, so the signer's fsync covers the votes behind a lock. Replay signs a lost own vote again. The handshake accepts each order of block store, state store and application that one log allows. Pushed votes and proposals pass the `ValidateBasic` that the WAL's decoder repeats. The pacer orders timeouts by height, round and step |
| Pebble | `Open` syncs the parents of new directories. Only the last WAL may have a torn end. A failed commit is fatal, so no failed fsync is retried. An ingestion queued behind a memtable needs the WAL, and the store turns that off. `Excise` bypasses snapshots, and only the round log, which has none, uses it; the new `TestPowerLossWhilePruningKeepsTheRoundsThatTheStateNeeds` passed 100 times. The round log is synced before the state that depends on it is committed |
| wazero | Traps start with `wasm error: `, and a host function's panic is wrapped with `%w`. The stack ceiling is above the module limit. The compilation cache syncs a file before renaming it. The instrumentation itself was not examined |

## What remains

- A restarted validator never signed a height for which the survey showed it a signed block, which could
  stop the chain. This is [fixed](validator-signing.md#the-surveyed-height-can-need-votes-again).
- A validator that was flooded with 1 GiB and then restarts counts as failed for that height.
- A Byzantine validator is never disconnected or throttled. It can fill a hub's queues and the queue of
  consensus, and as a hub cancel votes that arrive a height early. Gossip then delivers them, more slowly.
  How much more slowly was not measured.
- Pebble retries a failed flush for ever. The state stops the node in order then. The round log and the archive,
  which used to stall, log the cause and panic, as for a failed write to their WAL: nothing cancels a stalled writer.

## Second pass

It read the changes from commit 217375c to b4fbdd6. Three assumptions were wrong;
[the check of input](independent-checks-input.md#second-pass) has the fixes and tests.

| Library | Assumption | Source |
| --- | --- | --- |
| gRPC | A message is short-lived once the stats handler has seen it | Flow control ends there, and nothing bounds how long a handler holds it |
| `net/http` | Limits on connections and header bytes bound memory | An HTTP/2 connection keeps a frame of 1 MiB and 250 streams, and the number of header fields has no limit |
| `net/http` | `ConnState` reports the start of every request | It omits `StateActive` if a later request's whole header was already buffered |

| Library | Assumptions that hold |
| --- | --- |
| CometBFT | `IngestCandidate.Verify` checks the commit before the block, and recovers from a panic of the vote set. Ingestion checks the height again in the consensus goroutine, and stores the block and syncs the WAL before it applies. Connection filters run concurrently, and a refused connection is closed |
| Pebble | A WAL is closed and synced before the next is created, so one synced record covers the gateway's earlier unsynced ones. A table's final sync does not depend on `SyncTo`, so the buffer for direct I/O may outlast that call |

Parallel execution was read for results that differ from serial execution: conflicts through keys, ranges and the first
round's prelude, and a round limit that only the partitions' sum reaches. None was found. Each thread has its own wazero
instances; wazero's source was not read again.
