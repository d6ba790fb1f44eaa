# K10: one account could fill every disk

A model found it by reading. Nothing bounded a runtime's state.

**Options.** Refusing by free space stops the writes of every runtime, and hosts must apply the rounds of others anyway. A counter
that each transaction updates would end parallel execution. Commit 042c8e2 had a quota on the application's rows, but left permanent
keys and roles unbounded, and refused even a replacement.

**Fix.** Engine version 3 has that commit's rule: an account may add as much as remains free, decided by the parent state. Rows, roles
and keys have separate quotas. With one counter and higher thresholds for keys and roles, other accounts' rows would have pushed the
largest writer over all of them, and so blocked its deletions. Protocol 2 refuses `state_quota_bytes` when it decodes a ballot, as
the released validators do.

**Tests.** `TestQuotaStopsOnlyTheAccountThatFillsTheState`, `TestGrantsCannotFillTheState`,
`TestStateQuotaNeedsProtocol3AndEngineVersion3` and the end-to-end `TestStateQuotaBoundsRowsAndKeys`. The serial model has its own
accounting, with quotas that change between rounds. They replace `TestOpenBugOneAccountCanFillTheDisk`, which expected a refusal by free space.

**Cost.** A round reads five totals, the roles of its accounts, its predecessors' IDs and the rows that it overwrites unread; this was
not measured. The default of 160 GB protects only disks that hold it; see docs/operations.md. Permanent keys never make room: one account
at 500 tx/s uses up its share in 12 days, and its calls with new permanent keys are then refused until a vote raises the quota.

**Not bounded.** Runtimes under engine versions 1 and 2. The transient keys of accounts with a role are bounded only by the key window.
