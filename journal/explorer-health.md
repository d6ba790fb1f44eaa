# What the explorer may call healthy

## Problem

The explorer read only the ledger. With every compute node dead it showed a green "Live" and six ready hosts, because a
readiness statement counts for four epochs and an idle runtime has no rounds to miss. One dead validator was invisible.
With two validators paused it kept showing the last rate, 3.3 tx/s, and afterwards drew a line across the halt: samples
were ordered by block time, which stands still in a halt.

## Finding out which nodes run

| Option | Result |
| --- | --- |
| Infer it from missed votes and precommits | Not built. An idle runtime has no votes, and a block needs only two thirds of the precommits |
| Request each node's `/readyz` | Not built. That address is not registered, and listens on loopback by default |
| Complete a TLS handshake at the registered address | Not built. It cannot tell a node that syncs or has halted from one that serves |
| **Ask at the registered address for the served runtimes and their rounds, or for the latest block** | One anonymous call for each node every 2 s. It reads no storage |

The answer is the node's own claim. That is enough for a status page, and no client acts on it. A node counts as behind
if it lacks what the ledger showed 10 s before the probe began. Comparing with the newest read would mark every follower
of a busy runtime.

Reading, probing and publishing are three loops. In one loop, the 8 s timeout of a ledger read would have frozen the
probes during exactly the outage that they must show.

## Rates

Samples now carry the local time of their read, so a halt yields samples with a rate of 0. The first sample after a halt
holds everything that waited, and a validator that catches up delivers a minute's rounds at once. An increase across
more than 5 s of either clock is therefore unknown, and so is any interval beside a failed read. The chart draws steps
and leaves gaps, because a sloped line between two samples is itself a claim of traffic.

## Receipts

"Valid receipt" in green was true of a rejected transaction too, and the rejection was one row of a table. The headline
is now what happened to the transaction. The verifier reports which of its stages failed, and the page has one sentence
for each; the technical message is folded away. We had hidden the error code as application data, but the file never
leaves its holder's browser, and "rejected" without a reason sends an auditor to a programmer.

The probes of 600 nodes have not been measured; the tests have ten.
