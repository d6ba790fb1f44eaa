# `--new` deleted the records of an unfinished run

Found by an independent reading of the code (a model).

## Symptom

After today's `--new`, yesterday's interrupted file could only be executed whole again.

## Cause

`--new` deleted all derived keys of the directory.

## Fix

A run records its unfinished files. `--new` keeps such a run in the directory for 30 days and warns. Moving the directory aside was rejected, because it also holds the records of chosen keys. Refusing would block a daily job whose earlier file is gone.

## Test

`TestNewRunLeavesAnUnfinishedRunResumable` failed on 50018ec and passed with the fix. A run that 50018ec had left interrupted also finished after `--new` on a real network.

## Cost

Records cannot be deleted by run, so the directory keeps all of them while one run is retained. A run of 50018ec counts as unfinished, which gives warnings for 30 days after it.
