# A replaced file repeated lines after `--resume` into another run

Found by an independent test (a model).

## Symptom

`daily.jsonl` joined the run of `partial.jsonl`, was replaced, and executed one of its own lines again without stopping.

## Cause

Nothing tied the path to the adopted run, and one shared line was below the threshold of the samples.

## Fix

Index entries hold the absolute path and the account, and every line is compared ([bug-known-1.md](bug-known-1.md)).

## Test

`TestFileThatJoinedAnotherRunStaysInIt` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network.

## Cost

None of its own.
