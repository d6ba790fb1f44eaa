# Overlapping `submit` jobs executed copies of one file twice

Found by an independent test (a model).

## Symptom

Two jobs started 5 s apart during an outage, with equal files under two names. Both exited with 0, and all 200 lines executed twice.

## Cause

The index was listed before the wait for the network, and nothing locked it. A failed write of the entry was only a warning.

## Fix

The index is read after the network checks, under `flock`, which is held until the entry is durable. The run is stored first, then the entry, and then the version that makes the file count as unchanged, so no crash leaves a file that skips the comparison without being in the index.

## Test

`TestJobThatWaitedForTheNetworkSeesTheOtherJobsCopy` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network (statuses 0 and 1), and 10 of 10 times with simultaneous jobs and no outage. `TestSelectionWaitsForTheLockOfTheIndex` and the concurrent copies of `TestSeededSubmissionsMatchAModel` cover the lock itself.

## Cost

`submit` needs a writable home. A job that is paused while it holds the lock delays others until their `--timeout`. An older binary takes no lock.
