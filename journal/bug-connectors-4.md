# `submit` signed unchecked and spliced lines of an overwritten file

Found by an independent test (a model).

## Symptom

A file was overwritten in place during its submission. The job continued at its offset in the new content: about 2,500 of 14,000 lines executed twice, and one call was spliced from both versions.

## Cause

Every pass opened the file again and signed what it found. Its version was compared only before and after a pass.

## Fix

`checked_source.go` keeps the file open, hashes each block of 64 KiB at the check, and releases a block to a later reader only if its hash is the same. Appended bytes are never read. The lines in flight get their outcomes before the command ends with status 3. `bufio.Scanner` returns the incomplete line before a failed read as a token, so `jsonl.Scanner` now drops it.

A copy in the state directory was not built, because it would double the disk space and keep the arguments. A hash for each line would take 320 MB at the limit of lines.

## Test

`TestOnlyCheckedLinesAreSent` (its overwritten and extended cases), `TestFileThatIsMovedAfterItsCheckIsSubmittedWhole` and `TestFailedReadYieldsNoIncompleteLine` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network: 0 lines twice, and none in neither file.

## Cost

One SHA-256 pass for each read of the file.
