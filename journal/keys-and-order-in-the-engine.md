# Idempotency keys and predecessors without serial execution

## Problem

A bulk import is one account's chain of keyed transactions, each naming the one before. Treated as
ordinary reads and writes, a predecessor's ID joins the whole chain into one partition. "Does this account
have any role?" is a scan, which only the oldest uncommitted transaction may do, and which costs a module
a round trip to the node.

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Read the predecessor's ID during execution | Every sequence is serial |
| Decide predecessors in one pass before execution | Chosen. Order needs only that the predecessor gets an outcome, not which. If a limit ends the round first, it ends before the successor too |
| A counter or list of keys for each account | All of an account's transactions write one row |
| One row for each key, ordered by time like the executed IDs | A retry through another gateway does not know the first one's time, and could not find the row |
| One row for each key, in two generations | Chosen. Two lookups, and pruning is one deleted prefix |
| Let the guest look keys up | Up to three round trips for each keyed transaction |
| The node looks them up while it builds a partition's batch | Chosen. It records them as reads, so the usual conflict check covers them |

A round with a role change of the account falls back to the scan. A transaction without a key costs a nil
check.

## Rejected rules

"Only an account with a role stores its key" was meant to keep anonymous accounts from growing the state. But a method with an
empty role admits them, and executed twice under one key. Such a call can write rows anyway, so a success now stores its key.

"Remember a key for one window from its first attempt" executes a call twice once governance raises the
window: the row is gone, but the attempt is inside the new window. The state therefore records how far it
has pruned. `TestKeyNeverExecutesTwiceAndLastsItsWindow` changes the window between rounds.

## Check

`TestEngineMatchesASerialModel` compares 3,500 random rounds with a model that shares no code with the
engine, through a move from version 1 to 2. It fails unless parallel rounds, conflicts between partitions,
full rounds and all three answers to a key have occurred.
