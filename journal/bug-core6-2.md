# Replacing one host after another deleted every copy of a module

Found by an independent test (a model). With an 8 MB module and 10 Mbit/s, each emptied host was ready after 2 s, without
the module. After the third, the runtime had halted and all hosts were ready. At 2 Mbit/s a 3 MB module never arrived.

**Cause.** Readiness ignored modules, and a transfer had a fixed timeout of 10 s. The upload had the same timeout. A host
without the module also stated readiness, so governance counted it as a copy when it removed the holders.

**Fix.** Code is in force if the current committee has it, and the runtime has a round and is not retired.

- `maren_ready` requires that code to be compiled.
- The statement requires it to be stored, so that a restart withdraws nothing. If every other host denies holding it,
  the host states readiness: it is still a copy of the state, and an upgrade needs its statement.
- Other pinned code delays only a replica's first readiness, while a request is in progress or has timed out, for at most
  320 s. Waiting for hosts that are down would make all others unready between an enactment and the upload. Such code never
  affects the statement, or a member could win seats by withholding it.
- The timeout of a fetch or an upload doubles up to 160 s. An upload cancels a stalled fetch.

**Tests.** `TestHostIsUnreadyAndNoCopyUntilItHoldsTheCodeInForce` and `TestHostsAskForSeatsButAreUnreadyIfAllLackTheCodeInForce`
failed with the old readiness, and `TestStartedSetIsUnreadyUntilPendingCodeHasArrivedOverASlowLink` with a fixed timeout.

**Rerun.** The first run ended as a set-up failure at a load average of 130: the third host was not ready within the
script's 60 s. With 240 s the script passed once at each rate. Hosts were ready after 26 to 67 s, of which compilation took 5 to 45 s.

**Cost.** An emptied host is ready later, by the transfer and the compilation. A peer that stalls its answer can delay a
fetch by up to 160 s, instead of 10 s. Pending code can still be lost if all its holders are down or removed; the runtime
then keeps its code until someone uploads again.
