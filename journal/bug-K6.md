# K6: a cursor without its stream skipped events

Listed by an independent review (a model). A three-part cursor, as release 0befe2f printed, was accepted for any network and runtime.

**Fix.** Nothing in such a cursor shows its origin, so both clients refuse it, except `0.0.0` and `1.0.0`, which skip nothing. The error
gives the complete cursor for the runtime in use. Accepting it only on networks that 0befe2f founded would have left the bug between two of those.

**Tests.** `TestCursorWithoutItsStreamIsRefused` failed before. The TypeScript test "cursors match the Go client" and the conformance case
"a cursor of another stream is refused" cover it too. Tests that used a three-part cursor for another purpose now add the stream.

**Cost.** A consumer with a cursor from 0befe2f stops once, until its operator completes that cursor.
