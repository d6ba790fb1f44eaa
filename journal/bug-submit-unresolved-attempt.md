# A line with an unresolved attempt counted as unsent

Found by an independent reading of the code (a model).

## Symptom

After its rounds were pruned, a line had a record without a transaction. An edited file that repeated it was accepted without a flag.

## Cause

The comparison looked only at the state of a record.

## Fix

Any record of a signed call counts as sent, and as possibly unsent in the check of equal lines.

## Test

`TestSignedLineWithoutATransactionIsNotTakenForUnsent` failed on 50018ec and passed with the fix. There is no script for it.

## Cost

None.
