# `submit` exited with 1 for a partly executed file

Found by an independent test (a model).

## Symptom

The validators were down when an interrupted file was repeated. The status was 1, "nothing was submitted", although 25 lines had executed.

## Cause

Every error of `bulk.Open` had the default status.

## Fix

A failure that is no refusal of the file gives 3 if its state directory exists or the index has one of its lines. That covers a busy directory and an unreadable home. A repeated `--new` continues its unfinished run instead of exiting with 1.

## Test

`TestSubmitExitStatusDescribesTheFile` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network.

## Cost

A new file with an existing state directory also gets 3 during an outage.
