# `list` ended after 30 s although it made progress

Found by an independent reading of the code (a model).

## Symptom

A slow reader got a partial listing and an error.

## Cause

`--timeout` bounded the whole command.

## Fix

It bounds the wait for each page, and does not run while a page is printed. Nodes still release the round 10 s after a page, so a reader that stalls for longer gets an error.

## Test

`TestListDoesNotCountTheTimeOfItsReader` failed on 50018ec and passed with the fix. There is no script for it.

## Cost

None.
