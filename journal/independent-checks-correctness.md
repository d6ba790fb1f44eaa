# Independent tests of the fixes since 50018ec

Models that had not written the code tested unchanged binaries, as separate processes on one overloaded 8-core machine. Each find has its own `bug-*.md`.

| Commit | Part | Coverage | Finds |
| --- | --- | --- | --- |
| 50018ec | Core | 42,514 calls, 92 power losses, Byzantine hosts and a Byzantine validator, a stalled beacon, revoked roles | 1 |
| 50018ec | Clients | 7,761 transactions behind nginx, 54 faults, server-sent events, skewed clocks | 8 |
| 50018ec | Operator | Upgrades and backups of modules, parameters, retirement | 10 |
| f7a9a79 | Fixes of governance and backups | | 4 |
| 4a0b00e | History check | 33,599 calls, 241 power losses, 58 partitions, 46 pauses, 36 old or empty disks, skew, convictions, two upgrades from 50018ec. A third, with modules, was inconclusive | 1 |
| 4a0b00e | `submit`, gateway, explorer | About 15,000 requests, 45 faults, 1,440 `submit` commands, 76 file variants | 7 |
| 4a0b00e | Runtimes, backups | 13 module upgrades from both releases, 37,295 events, 16 kinds of damage | 4 |
| 4a0b00e | Fixes of validators and hosts | 34 kills of all validators, 11,803 calls. Most fixes of the backfill and rounds were only read | 4 |
| 02695a9 | Fixes of Pebble and probes | 34 power losses, about 84 damaged files, 3 full disks | 0 |
| a9da24e | Fixes of clients | Cursors in four interfaces, stale hosts, key rotations | 2 |
| 6e54de6 | Fixes of the quota, keys and `submit` | Refusals and resumes, 28 kills of concurrent jobs, a retirement, 20 receipt targets | 3 |
| 6e54de6 | Fixes of rollbacks and addresses | 39 restarts of all validators, rotations, wiped disks, mixed releases, a proxy | 1 |
| 061be3c | Clients, SDK | 14,421 calls, 22 faults, clients of both releases, 84 paths for `submit` | 5 |
| 061be3c | Storage, operator | 33 faults with 31,000 events, restores during upgrades from both releases | 3 |
| 061be3c | History check | 3,883 calls across an upgrade with modules. A run with 25 hosts was inconclusive under overload | 1 |
| 5d63278 | Fixes of logs, `submit` and the upgrade check | Killed nodes of 50018ec, moved state, 24 exports and backups | 3 |
| 84b2fb5 | Fixes of hosts and the ledger | 23,000 scoped events, 13 key rotations, skewed clocks | 1 |
| b423795 | Fixes of retention, keys and guests | 17,505 events, 90 paths for `submit`, 6 module upgrades | 1 |
| b423795 | Fixes of rollbacks | Upgrades from both releases, wiped validators, rotations, paused hosts | 3 |
| 48a64b4, c58adde | History check | 26,082 calls in six runs: four with 7 validators, 25 hosts and 7+5, one with short retention, one upgrade with modules to engine 3 | 0 |
| c58adde | Later fixes of rollbacks | About 15 minutes; a cut-off host that returned after 560 and 2,200 rounds | 0 |
| 2105f0a | Core | 24,088 calls with Byzantine validators or hosts and 96 power losses, 25,200 parallel transactions, 3 outages of all hosts | 2 |
| 2105f0a | Clients | 8,800 TypeScript calls, 1,445 gateway keys under 32 faults, 16 upgrades of `submit`'s state | 5 |
| 2105f0a | Operator | An upgrade from 50018ec, members, every kind of key, backups, retirement | 5 |
| 2105f0a, a16b0b1 | History check | Eight runs with wrong votes, a stalled beacon, rollbacks, key windows, quotas and TypeScript. One, with modules, was inconclusive under overload | 0 |
| 38e5eed | Fixes of `submit`, the upgrade check and the feed's delay | Mixed releases, 11 module upgrades, six skewed clocks | 3 |
| 76c9f2d | Fixes of rollbacks and damaged logs | 35,000 genuine reports, 53 damaged files | 3 |
| 76c9f2d | Fixes of K12 and probes | Rotations across kills, halts and an upgrade | 2 |
| 444e74f | Fixes of alerts | 27 runs with takeovers, halts and floods, 11 with hosts of 50018ec | 2 |
| 4df7ad3, a1f9b98 | Fixes of modules, event gaps and backups | 32 scoped streams, 49 damaged logs | 3 |
| f65d21f | Second fixes of logs, rollbacks, alerts and `submit` | 79 damaged logs, 32,000 reports | 3 |
| f65d21f, 610a578 | Second fix of K12 | Lost and moved directories, mixed releases | 5 |
| cee90ed | Core | 39 moves and rotations among 4 or 7 validators, 8 module upgrades with nodes down | 1 |
| cee90ed | Clients | 7,635 calls and four mirrors across both upgrades, key windows, three explorers | 5 |
| cee90ed | Operator | Upgrades from both releases, 30,678 calls while members and nodes changed, a restore after all hosts were lost | 4 |
| cee90ed, 3c4e184 | History check | 28,126 calls in seven runs with 7 validators, with rotations and upgrades. One with 25 hosts was inconclusive under overload | 1 |
| 3300fb2 | Fixes of `submit`, keys, discovery and modules | 3,777 keys across an upgrade from engine 1, four kinds of module damage | 4 |
| fa24528 | Fixes of validator changes | Mixed releases, absent and late validators | 3 |
| 0b189f1 | Fixes of rollbacks | Four returns with disks of both releases, a growing second chain. One fix was undone | 1 |
| 0b189f1 | Fixes of alerts and relaying | 18 pairs of runs against cee90ed. The find concerns tests only | 1 |
| 4016eb5 | Fixes of lost logs | About 65 copied or killed gateway states, five revivals. No kill under load | 0 |
| d13c63f | Second fixes of `submit`, modules and validator changes | 172 `submit` sequences against cee90ed, damaged keys, a mixed network | 5 |
| b23703f | Third fixes, and the logs of `submit` | 375 kills over 84,100 lines, 71 sequences, damaged keys. Both finds are open | 2 |

No independent test has tried the fix of verify-losses-1.

On 9ebfef1, 43 of the 44 scripts of the bugs of 50018ec passed once. That of storage-3 stopped in its set-up, because it uses a cursor of three parts. On 5d63278,
it passed ten times with a full cursor, and so did those of operator-2, connectors-3 and connectors-4. On 06a64fe, 42 of the other 43 passed. That of connectors-6
failed in its set-up, where `submit` printed nothing after `timeout` had signalled it, and then passed five times. A second signal probably ended the command.
On 9e2e718, all 42 scripts other than those of storage-3 and known-9 passed once.

The history check of 4a0b00e covered finality, at-most-once execution, reads, events, receipts, keys and scopes, as far as a record shows them. It did not
cover Byzantine validators in consensus, a rollback of all validators, fairness, retention, damage, backups or TypeScript.

In the history check of 48a64b4, every call ended and every execution equalled the model. Its checker detected 11 of 11 injected errors. Its only reports
came from gateways still on 50018ec: two false 409s (history-1), and refusals of new cursors. As far as a record shows them, it checked finality, order,
at-most-once execution, reads, events, receipts, keys, scopes and backfills. It could not check the beacon's bias or stalls, wrong votes, chunk verification,
time bounds, key windows, Byzantine validators, a rollback of all validators, or TypeScript. It compares roots, and does not recompute them.

The check of 2105f0a added wrong votes, beacon stalls, rollbacks, key windows, quotas and TypeScript, and detected 20 of 20 kinds of injected error. After
its first reports it exempted the documented cases E3, E28 and E30. Twelve errors about a second chain, up to 2 s after a recovery, stayed flagged. It cannot
check the beacon's bias, conflicting consensus votes, chunk verification, time bounds or the gateway's key retention. Rerun unchanged with 7 validators,
25 hosts and 7+5, it reported nothing on 3708b66 (4,508 calls) and on 3bf4e6e, after the last fix (4,657). Its inconclusive run with modules passed on 3708b66.

The check of cee90ed detected 27 of 27 injected errors. As far as a record shows them, it checked finality, order, elections, at-most-once execution, reads,
events, receipts, keys, scopes, backfills, rotations and upgrades. It did not check Byzantine nodes, the beacon's bias or stalls, chunk verification, time bounds,
power loss, damage, clocks, a rollback of all validators, key windows, quotas, retention, modules, TypeScript or backups. It exempts the one documented
refusal of a scoped cursor of 50018ec. Its inconclusive run abandoned 176 calls, so the model diverged; that was not reconciled.
Rerun unchanged on b23703f, after the last fix, it reported nothing in four runs: two with 7 validators, 25 hosts and 7+5 (2,043 and 1,797 transactions), one
upgrade from 50018ec (4,502) and one with rotations (4,188).

The earlier run with 25 hosts had differed from the model because its checker skipped 162 executions of abandoned calls. Once those were attributed, no
difference remained. Its slow recovery did not recur on a quieter machine.

Two leads were no bugs. Concatenated keyed files repeat no line under engine 1 (`TestConcatenatedKeyedFilesRepeatNoLine`). Only the explorer decodes a
receipt in UTF-16, but the other verifiers name the encoding instead of calling it invalid.

## Leads that nobody has reproduced

- Stale payload in a reused log without a checksum file may be crafted to look like a record with one flipped bit, and so like damage.
- The script of verify-rollback3-1 failed its reads once at a load average near 100, and then passed ten times.
- Under protocol 1, code that is enacted but not uploaded may take effect and make every upgraded host unready.
- A wiped host repeats its claims of compiled modules for 60 s.
- `listSavedProposals` has a fixed timeout of 3 s for several MiB. An upload shares one growing timeout among all hosts.
- Between a seal and its election, a client may report a longer key window than the sealed descriptor has.
- `GetStatus` once got no answer within its 3 s for about 30 s, during a beacon stall under overload.
- A validator whose inbound gRPC port is blocked gets no pushed votes, and may lag without noticing.
- Hosts drop their feeds while blocks take over 4 s, which may prolong an overload.
- Suspending and reinstating a validator's successor within one epoch may revive the wait for it.
- With 900 KB transactions of one account at six hosts, relaying took about 40% more CPU, and up to twice the traffic of one control run.
- Once, imports under a censoring proposer took 28 s, against 13 s on cee90ed, on an overloaded machine.
- A runtime with an initial state may accept a retry whose first attempt is slightly ahead, as in [clients8-5](bug-clients8-5.md).
- Signing the original of an edited line again may hide the edited line's outcome, if 50018ec has left its record without a runtime.
- The guards of a quorum skip retired runtimes, so removing hosts may end their scoped reads.
