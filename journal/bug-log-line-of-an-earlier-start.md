# A test waited for a log line that an earlier start had written

`make test` failed on a busy machine. `TestValidatorsWithAnOldAndAnEmptyDiskSignAgainAfterTheirNonce` restarted a wiped validator and waited for
`signing enabled`. A node's starts share one log file, so the first start's line ended the wait, and the test wiped a second validator too early.

**Fix.** Before a command starts a node, the harness records the size of its log. `hasLogged` and `waitForLogLine` read from the first `node starting`
line after that offset, and every wait for a line now uses them. Assertions that a line is absent, or occurs a number of times, still read all starts.
The in-process hosts of `internal/compute` had the same fault, and the same fix.

Reading from the last `node starting` line would not do: the new process may not have written its own yet, and a node repeats that line when it switches keys.

**Test.** `TestWaitsSeeOnlyTheLogOfTheLatestStart` fails if the harness reads the whole file.
