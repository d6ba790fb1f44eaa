# Recovery could fail across two runtime upgrades

Found by an independent reading of the code (a model). It was a documented limit.

**Cause.** The header search took another host's proposal only with the descriptor of its parent or of the finalized
descendant. A round between two upgrades has neither.

**Fix.** It also takes a descriptor that the ledger holds for this runtime. Only enacted descriptors are stored there,
so a host still cannot choose the code, and only the parent hash authenticates the result.

**Test.** `TestHeaderSearchSpansTwoUpgradesOfTheRuntime` failed before the fix. The existing test of faulty hosts now
offers a descriptor of another runtime.

**Rerun.** There is no script, and the case was not run on a network.

**Cost.** The search may read further descriptors from the ledger. It was not measured.
