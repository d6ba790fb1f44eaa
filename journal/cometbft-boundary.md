# One package for CometBFT, and a simulation that attacks it

## Problem

Two reproductions showed that one Byzantine validator of four was enough against the first release.

- **A fork.** It sends a validator a nil prevote, a majority claim for a block, and then a prevote for that
  block. CometBFT counts the second prevote only because of the claim, locks and precommits. The claim is
  not in the log. After a restart the replay drops the prevote, and the validator votes for another block.
- **A permanent halt.** It proposes a block to a quorum, and the same block with another round in its last
  commit to the rest. The hash is equal and the bytes are not. The rest panic at the commit, and again at
  each replay.

Both came from assumptions about CometBFT that were spread over two packages, and that no list or test
named. Package `comet` now holds all of them, and its `doc.go` names a test for each.

## The lost lock

| Option | Result |
| --- | --- |
| Drop majority claims | A validator that has seen an equivocator's other vote first can never see the quorum, so locks could stay split |
| Only keep the lock in the signing state | Safe, but the validator then cannot prevote at all in that height. The test shows this case |
| Log each claim | They arrive on the reactor's goroutines, so their order among the votes is unknown |
| Store the round state instead of a log | Sets a dozen fields of CometBFT, and old disks need the replay anyway |
| Log a message only once consensus has accepted it, and count every logged vote at a replay | Chosen, together with the lock in the signing state |

The chosen log needs no new record type, so old logs stay readable. It also removed a second fault: a peer
could fill a stalled height's log with junk, after which a restarted validator refused to vote.

One case remains on a disk of the first release. If a peer filled the log's 1 GiB before the validator locked,
and the validator then signed again in a later round, neither the log nor the signing state holds the lock.
That disk cannot be told from one that never locked, so the only safe rule is to sign no prevote in that height.
Every validator gets the same flood, so that rule can halt the chain for ever, and it was rejected. An upgrade at
a halt height has no open height, and is not affected.

Wrong guess: that the signer need only refuse prevotes for *other blocks*. This CometBFT also unlocks on a
quorum of nil prevotes, so a forgetful nil prevote helps to unlock the others. The signer refuses it too.

## Other bytes for one hash

| Option | Result |
| --- | --- |
| Reject in `ProcessProposal` | It sees neither the bytes nor the commit's block ID, and CometBFT keeps a rejected block |
| Check in the push path, in a wrapper of the reactor, and in the replay | Three checks, and a block's worth of unauthenticated parts buffered for each peer |
| Check in the log's `Write`, which sees every message just before consensus does | Chosen. It checks only blocks that a proposer or a quorum has named |

Wrong guess: that calling `ValidateBlock` is enough. Its cache is keyed by hash, so it passes the variant once
it has seen the original. The filter compares the round with the cached block's.

During a rolling upgrade, old validators can commit the variant while a new one holds the canonical bytes. The
filter therefore also drops votes for a variant of a held block, and the validator fetches the committed block.

Wrong guess: that canonical bytes have one part set. CometBFT fixes the size of every part but the last, which may
be empty. A proposer padded its block to a multiple of 64 KiB, sent both divisions, and fell silent. Each side dropped
the other's prevotes as votes for a variant, so no step timed out, and the chain stopped for good. The filter now
refuses an empty last part, and drops only the vote that would complete a quorum for a variant.

On real processes, the first release stopped at height 20 and panicked at each of three restarts. The same
disks under the new binary discarded one logged part and went on. A new network under the same attack
discarded nine proposals and never stopped.

The same hook sees the validator's own last part, which replaced the goroutine that spun for up to 200 ms to
read the proposal from CometBFT.

## Block sync

CometBFT's block sync dereferences nil when a peer disconnects at the wrong moment, and it was one of two
ways to fetch blocks. It is gone. The remaining catch-up started only when pushed votes showed a lag, but a
chain that waits for the lagging validator pushes none. It now also asks random peers after a survey that shows
a later block, or after 2 s without one.

Without block sync, every application error surfaces on the consensus goroutine, whose panic CometBFT
recovers. The application no longer has to block for ever to avoid it.

CometBFT's gossip goroutines sleep for up to 2 s between reads and cannot be awaited. Waiting them out would
add seconds to each restart, so the database wrapper answers "absent" once it is closed.

## The simulation

It runs the real consensus, reactor, signer, log, Pebble and push path under `testing/synctest`. Only the
sockets and the application are replaced. A seed costs about 0.4 s of CPU on a busy machine, and signature
checks are the largest part of that.

The fork needs a power loss between a precommit and the commit, a window of a few milliseconds. Faults are
therefore triggered by honest precommits and not only by the clock. The adversary has no script for either
bug. It agrees with whatever each honest validator votes, toward that validator only, and sometimes after a
decoy and a claim. A block counts as decided once the Byzantine keys could complete its commit, because a
client would accept that.

With the lock protection removed, the first search found a fork at seed 47; with the filter removed, a panic at
seed 57. Seeds are not exactly repeatable, since goroutine order and CometBFT's gossip choices vary, so the
test searches instead of pinning a seed. Scripted tests pin both cases.

Under the race detector, the simulation found a fault that nobody had reported. CometBFT prints the key in its
error for an invalid signature. The key that caches batch verification had no `String` method, so `fmt` walked its
whole cache without the lock. One corrupted vote from a hub could thus end the process with a concurrent map access.
