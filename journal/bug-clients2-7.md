# clients2-7: events were reported as pruned while the archive only throttled the reader

Found by an independent test (a model). Several readers replayed events from the one archive host, and some ended with `pruned`.

**Cause.** A host that answered `OVERLOADED` counted as asked, and the other hosts' majority of `PRUNED` ended the request.

**Fix.** In both clients, `PRUNED` does not end a request while a host reports overload. If a host does not answer at all, the majority
still ends it, since one dead host would otherwise block every stream without a cursor. The Go error then says so, and the gateway
answers 503 instead of 410. A stream without a cursor can therefore still start later than a paused archive's oldest round, and states its start.

**Tests.** `TestEventsOfAnOverloadedArchiveAreNotReportedAsPruned`, `TestEventsArePrunedOnlyIfEveryHostSaysSo` and the TypeScript test
"an overloaded node is awaited although all others have pruned the round" failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** One host that always claims overload turns `pruned` into a timeout, also for a stream without a cursor on a pruned runtime.
