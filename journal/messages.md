# Messages between runtimes

## Problem

A dispensing in `pharmacy` should create a claim in `claims`. A bridge between their event streams made each claim exactly once, but it
held every provider's role, and `claims` could not tell a claim from a dispensing. That is the trusted operator which the ledger exists to remove.

## Options

| Option | Verdict |
| --- | --- |
| A queue in the validators' state, as in Oasis | Validators would carry every message and see its content, and their load would grow with the transaction rate |
| Receipts as proofs of a send | They are pruned, so a call could be lost while its peer is down, and a receipt shows no gap |
| Rows of the source's state, proved like a read | Chosen. Sync, backups and new hosts need nothing more |

A model of the chosen rules, with 4 calls, a lying relayer, crashes, a change of validators and a retirement, had no violation in 873,696 states.
The rules below differ from it, and were tested but not modelled again.

## What differs from the first design

| First design | Problem | Now |
| --- | --- | --- |
| A window of 4,096 calls | A reply takes three rounds, about a second between sites, and one account gets half of the window. That allows one sender about 2,000 calls a second | 64 MiB, the same bound in bytes, with 2 KiB for a small call. One account has 16,384, or 3 s at 5,000 a second |
| A later request acknowledges a reply | The last results of a quiet channel would stay for ever, against the retention | Each delivery has the source's counters. The last reply of a burst costs the destination one more round |
| The row holds the message's ID | A captured source could name a pending transaction of the destination, and answer its client | The row holds the origin and an index, and the destination derives the ID with the source's name |
| A round proof, and a freshness proof if needed | The block of an idle source's round may be pruned | Either the round's proof or the ledger's tip row, which holds the header too |
| A proof of the retirement in the batch | A seat has a ledger client anyway | The batch only claims `is_last`, and the seat compares the tip proof's height with `retired_height` |
| `peers` is edited by an upgrade | Two upgrades can disagree, and one that omits the field would remove a peer | One action connects both runtimes, and upgrades keep the field. `removed_peers` spares runtimes without peers a scan |
| The error `expired` | `pharmacy` has a code of that name, and a method could claim `not_executed` | `deadline_expired`. A called method that returns one of the engines' four codes traps |
| Handlers have reserved names | That would take names from existing modules | A handler asks for its origin. Only modules that use messages import anything new, so the others still run on earlier hosts |

## Execution

Messages become entries at the start of the round's list, so prediction, partitions and the guest's pipeline serve them unchanged. No execution
touches a channel's rows: sends travel beside the writes, and the node numbers them afterwards. A counter that every send increments would have made
each round serial.

Two phases, with the transactions on top of the messages' writes, were the alternative. It needed a concurrent overlay with scans and two passes of the
quotas. One list needs two rules. Partitions whose messages together reach half of the round execute again in order. Fuel beyond that half does not count
toward the round's limit, or two messages of nearly 500 million each would leave the transactions nothing.

The pool matches a batch with its outcomes in order, and the seats compare accounts' costs in full rounds. Both skip the messages, which would otherwise make an honest
proposer look unfair to every other account.

## Relay

The proposer plans a batch from the cursors in its parent's state, which each job reads with one seek. It drafts no batch with deliveries ahead of that
state, since it would then send each delivery twice.

One stream would let its host delay every message by the 5 s of tolerated age, and cost a timeout at each crash. So it keeps two, to different operators. At 5,000 messages
a second they took 1.6% of one host's CPU time over 15 s, in which it may not have led throughout, and the check before each vote 1.3%.

A light client that knows a block ignores the precommits of another copy. A host could therefore strip them, pass the proposer, and make every seat that
had not seen the block abstain. The relay proposes its own verified copy.

Counters alone would let a captured source claim messages that do not exist, and replace the destination's proposers for ever. A seat's alert therefore needs the
next row itself, and ends 3 s after the last probe that showed it. A proposer that delivers one message in each round would satisfy a rule about progress, so a debt
ends only when the channel has caught up or has had an eighth of a round. A hostile proposer can thus still slow a backlog to about 1,000 small messages in 5 s.

## Measurements

`maren message-load --duration 30s`, with 4 validators, 3 hosts of both runtimes as 2+1, 20 s epochs and the client, all on 3 cores of a machine that other work overloaded.
**There was no delay between the nodes,** because this kernel has no `netem`. Every history checked.

| Messages a second | Send, p50 and p99 in ms | From its receipt to the call | To the reply |
| --- | --- | --- | --- |
| 500 | 58, 125 | 50, 74 | 101, 189 |
| 2,000 | 65, 137 | 47, 78 | 100, 173 |
| 5,000, at a load average of 400 to 1,300 | 195, 2,503 | 104, 1,707 | 260, 2,053 |
| 5,000, at about 200 | 166, 550 | 93, 308 | 214, 722 |

With 15 separate hosts for each runtime as 5+7, 15 s epochs and 300 messages a second for 45 s, the same columns were 171, 524; 100, 356; and 218, 722.

The call takes less than a send, because the proposer has it about when the sender has its receipt. In the last row the three cores were two thirds busy. Numbering the sends and
building the messages took 7% of a host's CPU time, mostly in the general protobuf codec.

A runtime without peers pays one seek for each job, and a few tests of empty fields for each event. Five alternating runs of `BenchmarkClaims` gave medians of 5.7 and 5.5 µs for a
transaction before and after, and `BenchmarkAdvance` 4.2 and 4.4 µs. Single runs differed by half or more, so they exclude only a large cost.

## Tests that missed their fault

Of twelve rules that were removed in turn, two left the tests passing. No round had messages that reached their share only across partitions, and the test of a
proof's edges used the peer whose rows come last. Both now fail without their rule. Without the check of the requests' proof, the end-to-end test finds claims with forged amounts.
