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

No tester has yet checked the fixes of the finds on a9da24e and 6e54de6, that of sealed code, or that of compiled modules.

The history check of 4a0b00e covered finality, at-most-once execution, reads, events, receipts, keys and scopes, as far as a record shows them. It did not
cover Byzantine validators in consensus, a rollback of all validators, fairness, retention, damage, backups or TypeScript. No check ran with 7 validators and 25 hosts.

Two leads were no bugs. Concatenated keyed files repeat no line under engine 1 (`TestConcatenatedKeyedFilesRepeatNoLine`). Only the explorer decodes a
receipt in UTF-16, but the other verifiers name the encoding instead of calling it invalid.

## Leads that nobody has reproduced

- The upgrade check may accept a module that drops a table which code of the SDK of 50018ec declares inside a function. Its rows stay stored.
- Once a node has pruned an old module, every offline backup to the same file name may be refused.
