# Order and shares in the pool

## Problem

A client that needed order waited for each receipt, at 17 calls a second. Shares counted transactions, so beside one
account's 1 MiB transactions, 25 batches held 25 of another's 2,000 small ones.

## Order

| Question | Rejected | Chosen |
| --- | --- | --- |
| What counts as waiting? | Any transaction whose predecessor is not finalized. Once the later half of a chain fills that quota, the earlier half enters at one per block | One whose chain has a gap. A flag spreads down the chain once, when the gap closes |
| Where does a released successor go? | To the back of the account's queue, which gives a chain one transaction per pass; or to the front, which starves the rest | A heap by arrival |
| How does a host learn that a predecessor which it never held is finalized? | From the outcome's ID. A successor that misstates the expiry would then raise alerts that no proposer can satisfy | From the executed key in the write log, decoded only in that case |

The first version charged waiting transactions against the same quota as their predecessors. Other accounts shrink that
quota, so the predecessors could be locked out until expiry; 6 of 250 seeds with a pool of 32 found it.

On a default devnet, 3,000 chained transactions, shuffled over six hosts, took 4 rounds. On a busy machine,
`BenchmarkPool` gave 2.9 µs per transaction without order, 4.4 µs for a chain and 8.8 µs for a shuffled one.

## Shares

Start-time fair queueing by cost replaces the rotation. Fuel is unknown until a round has run, so a batch is planned with
each account's latest cost and settled with the real one. A debt outlasts the account's transactions while others have a
backlog, or an account that sends two of the costliest calls at a time would never pay. An account whose next transaction
does not fit no longer ends the batch: the 2,000 small transactions now fit in the first.
