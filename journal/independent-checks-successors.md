# A check of sizes, imports, successors and admins

A model that had written none of these rules read them against their invariants, for what a hostile member, host or admin can do.
Each row has a test that failed before its fix.

| Find | Fix |
| --- | --- |
| `runtime upgrade` raised the primaries for the hosts of its day, and a vote for more hosts could precede its enactment | The ledger refuses a changed `primary_size` that hosts decided since the proposal have outgrown. That replaces the guard in `--upgrade-versions` |
| One proposal could delist a host with later rounds, and then create a successor without naming that host | A stated round counts whether or not its node is still a host. So any member can cost one more proposal by a false claim |
| `receipt verify --online` passed a lost receipt once the members had removed the successor | It reads the replaced runtime's own last descriptor |
| A successor whose file was lost or wrong never started, and its predecessor could get no other | It can, once the first is removed without a round |
| A successor that was lost before its first backup could not be replaced, so its inherited keys were gone | Its initial state counts as the backup of round 0 |

**Which hosts count.** An allowed operator can register a node without a vote, so the safe count is that of the allowed ones. The reference devnet allowed
40 and sized its committees for the 25 that host. It now allows those 25, and `devnet upgrade` narrows an earlier release's list likewise.

**No find.** Every field that a ballot, a statement or a genesis has gained since 6afa18a is refused under protocols 1 to 3, by a comparison of the schemas.
The new rules' writes and verdicts do not depend on the order of a map.

## Not fixed

1. Hosts count at once, and sizes from the next seal. Until then a runtime that has grown is as safe as it was, not as its new size promises.
2. A host that withholds engine 4, with `backup_size` others, keeps a runtime of engine 3 and its admins until the members remove them.
3. By reading only: a host with two nodes may be able to reopen a probe in the block that closes it, and so delay a successor's deciding vote by 20 s
   at a time. A suspension ends that.
