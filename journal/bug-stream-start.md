# A server-sent stream did not state its start

A lead of an independent test (a model).

**Cause.** The first `id` belonged to the first event. A consumer that was disconnected within that event had no `Last-Event-ID`. Its reconnect resolved `now`,
or the oldest retained round, again, and skipped the events in between without an error.

**Fix.** The stream begins with a message that has only the `id` of its start.

**Test.** `TestStreamStatesItsStartBeforeAnyEvent` failed before the fix.

**Cost.** One more message without data.
