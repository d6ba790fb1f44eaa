# An inserted line executed after its successor

Found by an independent test (a model).

## Symptom

A line was inserted into an interrupted file of which nothing had executed. `--resume` executed the lines in the order 1, 2, 4, 3.

## Cause

A stored transaction was sent at once, with the predecessor that it had in the earlier order, or with none after `--unordered`.

## Fix

`orderStoredLine` sends it at once only if its predecessor is the transaction of the runtime's previous line, or if it has expired. Otherwise it waits for the earlier lines. A transaction that a node already holds cannot be recalled, so a line that is added before sent lines may still follow them.

## Test

`TestStoredTransactionsFollowTheOrderOfTheResumedFile` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network. Two cases of the first version of that test passed without the fix, because it delayed the wrong requests.

## Cost

Pending lines of an `--unordered` run finish one at a time until they expire. Reordering pending lines can cost one transaction lifetime.
