# A report never reached a block that the restored validators could verify

Found by an independent test (a model). The first chain rotated 20 consensus keys after the snapshot. At a round trip of 150 ms, an intact
host halted no validator, and the second chain served an old value.

- **Cause.** The sender tried its change blocks one by one, newest first, within one timeout of 2 s. A timeout or the validator's
  rate limit restarted the search.
- **Fix.** The sender bisects the change blocks. Each request has its own timeout, within which it is repeated after a rate limit.
- **Test.** `TestReportFindsTheVerifiableChangeInFewRequestsDespiteARateLimit`. In one run of the tester's script, all four validators halted.
- **Cost.** A slow validator that refuses every block can extend a report by 2 s for each step, which is 16 s with 255 changes.
  The other validators get that report meanwhile, but the next one waits.

A starting validator's survey still gets only a host's highest block. The change blocks arrive with the host's own report.
