# `submit` executed lines again that two files share

It was a documented limit, and an independent test (a model) reproduced it.

## Symptom

Files that shared 7 consecutive or 10 scattered lines with a submitted one executed them again, with status 0.

## Cause

Files were compared by 12 samples and by windows of 8 lines.

## Fix

Every line is compared with the 8 bytes that the index already stored for each line, so entries of 50018ec count too. One shared line without a key stops the file. The samples and the windows are gone. A file that repeats only keyed lines uses the directory that has them, which engine version 1 needs.

[exactly-once.md](exactly-once.md) had rejected this option because one equal line would stop. Two tests asserted that choice, and now assert the refusal: `TestCommonHeaderAndTrailerNeedAChoice` and `TestCorrectedCopyAndOneSharedLineAreRecognized`. The test of the windows went with them.

## Test

`TestOverlappingFilesExecuteTheirSharedLinesOnce` (one interior line, and scattered lines) and `TestKeyedLineIsRecognizedWithoutTheRuntime` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network.

## Cost

Files with a common header need `--new`. A submission reads up to 10,000 entries and 256 MiB under the lock. The index still forgets files beyond those limits.
