# `submit` recorded its rounds only at the end

Found by an independent reading of the code (a model).

## Symptom

A read that reacted to a printed outcome, or followed a killed `submit`, had no minimum round.

## Cause

The rounds were recorded with the summary.

## Fix

Each higher round is recorded before its first outcome is printed.

## Test

`TestSubmitRecordsARoundBeforeItPrintsItsResult` failed on 50018ec and passed with the fix. There is no script for it.

## Cost

One small file for each round.
