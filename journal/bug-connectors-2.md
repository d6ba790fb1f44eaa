# A panic of `submit` exited with status 2

Found by an independent test (a model).

## Symptom

On a full disk Pebble panicked after 738 of 2,000 lines. Go exits with 2, which `submit` documents as "every line is finalized".

## Cause

The exit status of the Go runtime for a panic or a fatal error is 2, and no `recover` reaches other goroutines.

## Fix

`main` sets the traceback mode `crash`, so the process ends with `SIGABRT`, and disables core dumps. That alone fails for the first process of a container: the kernel drops the signal, and the runtime falls back to status 2. That process therefore runs the command in a child, and exits with 128 plus the signal.

A full disk no longer panics at all: the records return the failed write as an error (see bug-connectors-5.md), so `submit` prints the cause and exits with 3.

## Test

`TestPanicGivesNoDocumentedExitStatus` failed on 50018ec and passed with the fix. The reproduction passed in its one rerun on a real network, with status 134. After the second change it gave status 3, and once there was space a repeated command executed each line once. As the first process of a PID namespace, `SIGQUIT` gave status 2 with 50018ec and 134 now.

## Cost

A crash prints every goroutine. As process 1, a command takes two processes.
