# A full pipe on standard error stopped a node

An independent test (a model) found it. A node wrote each log line on the goroutine that logged it, including the consensus goroutine. When the
reader stalled, so did the node, and its shutdown waited for those goroutines.

**Fix.** Nodes, the gateway, the relay and the explorer log through `logqueue`, and so do gRPC, the standard `log` package and the final error message.
It holds 1 MiB, drops the oldest lines, counts them in `maren_log_dropped_lines_total`, and logs their number once the reader has caught up. An exit
waits for it for at most 2 s.

| Option | Verdict |
| --- | --- |
| zerolog's `diode` | Bounds lines, not bytes, and its `Close` waits for the reader without a timeout. Known from its documentation, not tried |
| `O_NONBLOCK` on standard error | Changes the descriptor for every process that shares it, and does nothing for a file on a stalled disk |
| Wait briefly for each line | Keeps the lines before a SIGKILL, but a slow reader would slow every round |

**Cost.** SIGKILL or a panic loses the lines that are still queued. The Go runtime writes a panic's trace directly, so a node that panics with a full pipe
hangs until its watchdog or its operator kills it.

**Tests.** `TestNodesWorkAndStopWhileTheirLogPipesAreFull` and `TestFailingNodeExitsWhileItsLogPipeIsFull` run real processes. Both timed out before the fix.
