# `--resume` executed the second file of a version 1 state directory again

Found by an independent test (a model).

## Symptom

Release 0befe2f submitted two files with one `--state`. After the upgrade, `--resume` replayed the first and executed all of the second again.

## Cause

Records of format version 1 were converted only for the file that opened the directory first.

## Fix

Every changed file is also looked up under its keys of version 1. Without a flag a match stops the command, and `--resume` converts the records that the run lacks. A mark on converted runs was not enough, because 50018ec has converted directories without one. A run that has signed a finished line of version 1 again was started with `--new`, so it takes no such record, and the file is refused.

## Test

`TestEveryFileOfAVersion1DirectoryIsConverted` and `TestNewRunTakesNoRecordOfVersion1` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network. Four runs that 50018ec had left interrupted (unchanged, extended, copied, and replaced by `--new`) also finished with every line executed once; `TestRunWithoutAnOwnerInTheIndexResumes` keeps those cases.

## Cost

A second lookup for each line of a changed file. As under 0befe2f, a record of version 1 matches only the original spelling of its line.
