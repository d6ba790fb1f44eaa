# A line just below 1 MiB stopped its file at every attempt

Found by an independent test (a model).

## Symptom

Line 1 executed, line 2 failed with `too_large` and status 3 at every repetition, and line 3 never executed.

## Cause

The check bounded the arguments, not the transaction.

## Fix

The check builds the largest transaction that each line can get, with a key and a predecessor, so every local rule applies before anything is sent.

## Test

`TestLineWhoseTransactionIsTooLargeIsRefusedBeforeAnyIsSent` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network.

## Cost

One more unsigned transaction for each line. The whole check of 200,000 deposits took 4.2 to 4.6 s of user CPU time on a busy machine; the earlier check was not timed.
