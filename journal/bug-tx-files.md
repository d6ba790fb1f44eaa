# `tx` did not record a stated first attempt, and wrote receipts in place

Found by reading, by an independent tester (a model); the test below then showed it.

| Cause | Fix | Test that failed before |
| --- | --- | --- |
| `--first-attempt` bypassed the home, so a later retry without it stated a later time | The home records the earliest time | `TestStatedFirstAttemptIsRecordedForLaterRepetitions` |
| `--receipt` truncated its file and did not sync it | A regular file is replaced atomically, behind any link | `TestReceiptReplacesAnEarlierOneWithoutModifyingIt` |
| The check of the path opened a FIFO, whose reader then saw the end of input | A pipe or device is opened once | `TestReaderOfAFIFOGetsTheReceiptBeforeTheEndOfInput` |

**Cost.** The replacement also hit links and descriptors; see [connectors3-4](bug-connectors3-4.md).
