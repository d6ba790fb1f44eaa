# known-8: a vote removed the last host with a runtime's state

Found by an independent test (a model). Two of three hosts lost their disks, and a vote for `--set-hosts` removed the third.

**Cause.** The guard counted statements and signatures of any age as copies.

| Option | Result |
| --- | --- |
| Require a statement from after the proposal's first vote | A proposal is open for 14 days, so the statement can be as stale. A registration has no first vote |
| Have all nodes renew their statements every few seconds | About 50 ledger transactions a second at 500 nodes, for a rare decision |
| Let a removed host serve its copy | A removed node or member is in no registry, so no peer can authenticate it |
| Ask when the change is about to apply | Chosen |

**Fix.** Under protocol 3, a change that removes a holder first opens a probe, and applies only if a remaining host states
within 20 s that it holds the probe's round. The pool keeps the transaction meanwhile. Probes close before a block's
transactions, so an answer from before an outage decides nothing. A disk can still fail in those 20 s, as it can just after any vote.

A host delays its statement for up to 5 s until it has the probe's round. Without that, a member could open a probe just before a
seal, and make hosts that trail by one round unready.

**Tests.** `TestHostIsRemovedOnlyAfterAnotherHasConfirmedItsCopy` and `TestMemberAloneRemovesItsCopyOnlyAfterAnotherIsConfirmed`
fail with the gate off, and `TestVoteKeepsTheOnlyHostWhoseDiskIsIntact` with the binary of 50018ec. The reproduction passed in one
run. The first version panicked after a failed read, which `TestFailedReadIsNeverAVerdict` caught.

**Cost.** A removal or suspension takes a few more blocks and one statement from each host. It is refused while all other hosts of
one of the node's runtimes are down. Networks of protocols 1 and 2 keep the fault until they upgrade.
