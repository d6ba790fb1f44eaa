# Checking the recovery, the upgrade and the margin quorum

A model that had written none of them read the [recovery](consensus-restart.md), the [upgrade](upgrades-without-a-halt.md) and the
verification of the [margin quorum](margin-quorum.md), in the ledger, `verify` and the TypeScript client, and ran them on real processes.
It found no way to a wrong result or a lost round within the fault model. That is a reading, and no proof.

## Findings

| Finding | Change |
| --- | --- |
| A validator with a block of 2 KiB in its archive's log refused to start with `store is corrupt`. Opening the archive writes a blob file, whose count had been removed as unused minutes earlier | The count and the guard against a full disk are restored, with a test |
| Hosts that were added while `--upgrade-versions` was open left its raised primaries below a third | That proposal names the hosts, so a later decision about them supersedes it. `runtime upgrade` still omits them |
| Anybody could report a block of unknown validators above the base, and the refusal advised giving up rounds | It says that the block is unverified, and that a false report may be omitted |
| A validator's `/readyz` gave no cause | It names one, and the recovery where that is needed |
| The recovery's page wrote into directories that it had not created, and never sent the plan to the members | Added |
| No test ran the commands of `docs/versions.md` | Three upgrade tests do, from members' homes. Two also start an empty validator after the switch |

`--upgrade-versions` counts the allowed hosts, not those with a node, and so gives a devnet of 40 operators 14+10. That stays: an allowed
member can add a node without a vote.

## Power losses

The commands write through Pebble's `vfs.Default`, except for keys and documents, which `configfile` replaces durably. A wrapper around that
variable records what is synced, and restores it on the real disk before the process exits. Passing a `vfs.FS` through `nodedir` would
have changed product code for a test, and a loop device needs root.

`TestRecoverySurvivesAPowerLossAtEverySync` cuts before each sync and after the command: 14 times in `report`, and about 45 times in `install`, for an intact and for an empty validator.
It takes `configfile`'s writes as durable, keeps no torn write, and has no load. It fails if `install` puts the keys in force before the data.
Removing the last `syncLog` changes nothing, because the signer has synced already.

## Runs

`make test-scale`, one run each, on a 32-core machine that other jobs kept at a load average of 60 to 200. Every history is correct, and every request finalized.

**40 of 100 validators** lose their disks at 200 tx/s, with 25 hosts and 9+6, on all cores. `devnet recover` is killed after 52 reports and after 50 installations. Then all validators
are killed, and one returns with its old disk and keys. 12,820 transactions; the longest stall is 41.3 s, for the three runs of the command.

**The upgrade from 6afa18a**, with all nodes on two cores:

| Step | Network | tx/s | Longest stall, ms |
| --- | --- | --- | --- |
| Replace every binary | 4 validators, 6 hosts | 100 | 298 |
| The switch to protocol 4 | 7 validators | 100 | 453 |
| The same, with one validator left behind | 7 validators | 100 | 311 |
| 7+5 to 9+6 and engine 4 | 25 hosts | 20 | 509 in that runtime, 643 in any |
| The same | 25 hosts | 100 | 4,673 |

The last run had saturated its cores: the generator lagged by up to 816 ms, and the worst latencies were in the first 10 s, before the new committee.
These stalls include ordinary waits for a block, so nothing was shortened.

## Not checked

An upgrade with 100 validators, false signals, a power loss at the switch, and `--address` in a report.
