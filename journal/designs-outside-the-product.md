# Designs that are built, but not in the product

These commits are ancestors of the main line, merged without their content. None has had an independent check or the whole of `.ci/run`.
`git cherry-pick RANGE` brings one back. Each has its own journal entries, which end with what remains.

| Range | Design | Entries in its `journal/` | Main open point |
| --- | --- | --- | --- |
| 906fc77..dbeee9c | Protocol 4: the margin quorum with 9+6, upgrades without a halt, recovery from lost validators, and block proposers by reputation | `protocol-4-integration.md` names the others | One test of the recovery times out. Nothing has run at full size |
| 1f91365..51bb569 | Engine 4: timed keys, smaller permanent keys and a split write-log hash. It needs the first commit of the range above | `engine-4-rows.md` | `submit` has no timed keys, and a permanent key still costs a random write |
| 77189d3..64fe745 | A store of copy-on-write pages in segment files, with the same roots | `paged-store.md` | A follower takes 19 µs for a transaction instead of 60, against a bound of 10. Its p99 in running nodes is unsettled |
