# verify-keys-2: `daily.jsonl` of 50018ec was taken for `east/daily.jsonl`

Found by an independent test (a model) of the fix for [clients8-2](bug-clients8-2.md), which caused it. 50018ec had submitted both with one `--state`. A rewritten
`east/daily.jsonl` took the other file's outcome, and an extended one was refused.

**Cause.** Such an entry has no working directory, so it can name either file. Each version of the rule had guessed one of them.

**Fix.** `--resume` checks both readings, and refuses the file if either does. Preferring the longer path was rejected, since it is a third guess.

**Test.** `TestFileTakesNoOutcomeOfAnEntryThatMayNameAnotherFile` failed before. In the tester's script the rewritten file is now refused; the script still fails for the extended one.

**Cost.** The extended file is still refused, and resumes under another name. That is the [open false refusal](bug-submit-mixed-releases.md).
