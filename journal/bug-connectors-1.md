# `submit --resume` continued another file's run

Found by an independent test (a model).

## Symptom

A corrected file resembled another day's file. `--resume` exited with 0, executed one line twice and five never, even with `--state`.

## Cause

The run was chosen by similarity, and the state directory of the file counted only if its earlier version was similar too. The index also kept one entry for each content, so a later run replaced an earlier one.

## Fix

A file stays in the run that last accepted its path, or else in that of its state directory. Only a file with neither is assigned by its lines, and only to a unique run that has all repeated lines. Lines that would be added from another run stop the command. `--state` is never replaced. Entries are per run, content and path. A copy of a state directory is refused while the original exists, because it lacks later records.

## Test

`TestCorrectedFileStaysInItsOwnRun`, `TestNamedStateDirectoryIsNeverReplaced`, `TestCopiedStateDirectoryIsRefusedButAMovedOneIsNot` and all 8 seeds of `TestSeededSubmissionsMatchAModel` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network, by a refusal. With `--state`, the five lines execute in the package test.

## Cost

A correction that equals a line of another run needs `--state`, or a file of its own if both runs share a directory.
