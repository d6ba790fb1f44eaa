# A full disk crashed the gateway

Found by an independent test (a model).

## Symptom

With the disk of `--state` full, a submission ended the process with `panic: pebble: fatal commit error`. The documented
answer is status 500.

## Cause

Pebble cannot continue after a failed write to its log. It calls `Fatalf` or panics, also on its own goroutines.

## Fix

The file system passes the failure to `Options.ReportFailure` and blocks that goroutine, so Pebble never sees it and its files
stay as after a crash. The idempotency records run each operation on its own goroutine, and return the failure from every
running and later one. Submissions get status 500, and reads continue.

## Test

`TestFullDiskFailsEveryOperationAndKeepsSyncedRecords` fails the writes to the log, a table and the MANIFEST.

## Cost

One goroutine for each operation on the records. The gateway accepts submissions again only after a restart.
