# The round protocol

## Problem

One state machine has to cover pipelining, backup calls, takeover, handover and catch-up. These
interact: a takeover can begin during a dispute that spans an epoch boundary. Written as handlers
that react to events, each handler must undo the work of the others (cancel a timer, requeue a
batch, forget a vote), and comparable systems have shipped bugs of exactly that kind.

## Choice: record facts, derive actions

Handlers only record proposals, votes, finalized headers and the ledger view. `Advance` selects one
branch from those facts and derives the proposer, the timers and all actions from it. There is no
timer to cancel, because a deadline exists only while the fact that implies it does. Transactions
return to the pool because their proposal is no longer on the branch, whatever removed it. The cost
is a walk over at most 16 rounds per call.

## Options considered on paper

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| Takeover order | By rank. Two faulty members in the best ranks can hand the role to each other for ever | Cyclic from the proposer |
| When the proposer changes | At finalization, which adds a block's latency to every takeover | At the first certified round |
| How a backup sees a stall without seeing batches | Sending it every batch (12/7 of the traffic) | The timer counts only once every round certified by its expiry has been applied |
| Followers' data | Fetched after finalization: one more round trip, and a pause at each handover | Pushed at certification and applied in memory |
| An empty round for a proof of non-execution | A request message, which would need its own stall detection | The expired transaction stays in the pool until a round's time passes it |
| Pool fairness | Evicting from the largest account, which drops admitted work | An account may use as much as remains free |
| Vote signatures | Verified by all 12 seats: 77 verifications per round | Counted on the authenticated link, verified by the member that builds the commitment: 6 |
| Restoring voted batches at start | Loading them into the machine | The node's own round log is one more source for the ordinary fetch |
