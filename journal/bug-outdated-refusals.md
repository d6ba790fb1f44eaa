# Three hosts that had missed an upgrade ended a valid transaction

Found by CI: in `TestUpgradeOfTheReleaseUnderLoad/0befe2f/a_quorum_of_compute_nodes_stays_behind`, one of 8,946 requests ended as unknown, long before
its timeout. The test did not print the client's error, so the cause of that run is inferred.

**Cause.** A transaction with a key has a signing domain that 0befe2f does not know, so such a host refuses it with `INVALID_SIGNATURE`. Both clients
believed a code from three operators without asking the rest. A client that logged every refusal showed 14 of these in one run of that test, two of them
for one transaction. A third in a row ends it, and the test leaves exactly three hosts behind. 50018ec has the same rule.

**Fix.** `INVALID_SIGNATURE`, `MALFORMED` and `UNSUPPORTED` can describe the host's version instead of the request. Like missing history, they now end a
request only after all hosts were asked, in Go and TypeScript. The test prints the client's log when a request is not finalized.

**Rejected.** Verifying the signature in the client covers only one of the three codes. Asking all hosts for every code would make each `FORBIDDEN`
cost 25 round trips instead of 3.

**Test.** `TestOutdatedHostsDoNotEndATransactionThatAnotherAccepts` and its counterpart in `router.test.ts` force the order, and failed before.

**Cost.** A request that really is malformed or wrongly signed goes to every host, and waits for its timeout if half of the operators are down.

The same test later outran its trace of 60 s at a load average near 100. It now runs three networks at a time instead of four, with unchanged limits.
