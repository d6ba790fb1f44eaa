# Recorded histories after the merge of the speed work

A model that had written none of the code ran real processes under faults, recorded what clients sent and received,
and checked the record. It found one crash, and no loss, wrong answer or hang.

## Promises that the merge could affect

| Change | Promise | Check |
| --- | --- | --- |
| One sync for a vote or an answer | A confirmed transaction is in a finalized round, which survives any power loss | Each confirmed outcome is in the final history. After a host's power loss, an offline backup of its disk reaches every round that it had proved |
| The validator's log file | No conflicting signature, and blocks resume without an operator | No log reports conflicting votes or damage, and every node becomes ready |
| Segments and their migration | Receipts and events survive restarts, upgrades and the replacement of one host after another | Two hosts return each round's outcomes, and up to six find a receipt of each. Event streams equal the model's |
| Lazy hosts | A node's round never goes backward, all nodes report one root, and a read is at most 10 s stale | Each node is polled without `min_round`. Reads equal the model at their round |
| Handovers and withdrawals | Rounds are sequential, an epoch has one election, and no honest node is convicted | Parent hashes, the polled status, and `maren epoch verify` |
| A client that leaves a silent host | A transaction or idempotency key executes at most once and in order, never after a proof of non-execution, and every call ends | A replay of the finalized order on a separate model of `claims` and `kv` |

## Method

The load used the Go client, two gateways and the CLI, at nominal rates of 40 to 100 calls a second. Epochs lasted 3 to 15 s.
Each node had its own ext4 image. A power loss stopped the process and shut the file system down without a flush of its data or journal.
Other faults overlapped at random: SIGKILL, SIGTERM, pauses, one-way partitions, old, empty, frozen and full disks.

## Runs

The committee was 3+2 with four validators and six hosts, or five in the second upgrade. The large network had 7+5, seven validators and 25 hosts.

| Commit | Emphasis | Confirmed answers | Power losses | Result |
| --- | --- | --- | --- | --- |
| dd85c1b | All nodes killed, all without power, each host replaced | 5,891 | 24 | 160 calls never sent; see below |
| dd85c1b | Rolling upgrade from 6afa18a, with its clients; a log of 118 MB, interrupted migrations | 4,650 | 28 | Correct |
| dd85c1b | Large network | 7,355 | 65 | Correct |
| 53bc8a5 | Interrupted starts, all disks full | 12,181 | 70 | Correct answers, five panics |
| 53bc8a5 | Rolling upgrade with a log of 215 MB, then slow proposers | 13,411 | 34 | Correct |
| d4724e1 | Large network, with interrupted starts and slow proposers | 13,731 | 119 | Correct |
| d4724e1 | 512 retained blocks and 1 MiB of write logs | 13,796 | 22 | Correct |
| d4724e1 | One Byzantine and one auditing host | 9,337 | 12 | Correct |
| d4724e1 | Interrupted starts, all disks full | 7,968 | 60 | Correct |
| ff4a91f | Power losses during 250 MB of large values | 6,142 | 126 | Correct |
| ff4a91f | The first run's faults, and full disks | 13,150 | 34 | Correct |

The nodes' metrics showed 23 withdrawals in these runs. That is a lower bound, since a restart resets the counter.
Twenty times a host lost power right after a receipt, and returned the same receipt after its start.
`maren fault-test --seed 11` on ff4a91f found no violation in 133,132 requests at 1,500 tx/s.

Of 47 scripts that reproduce earlier bugs, 46 passed on dd85c1b, three of them adapted to the new round log. The other shows
that 300 event streams take 3.2 GB, and 2.5 GB on 6afa18a, in one run each. On d4724e1, the 45 other than that one and one of 21 minutes passed again.

The check was repeated on 906fc77, after the last fix of the product, with a new seed: 7 validators and 25 hosts, a rolling upgrade from 6afa18a, and
full disks. Its 32,607 checks of single execution, and all others, found no violation.

## The check can fail

It detected each of 11 corruptions of a record. With a binary whose `SyncRounds` does nothing, 7 of 8 offline backups lacked a proved round.

## The crash

A validator that started on a full disk ended with a nil pointer dereference instead of the cause. Pebble v2.1.7 aborts a blob file
whose `Finish` has failed, although `Finish` has released it. The validators' archive has had blob files since the speed work, and the
state's database already had them in 6afa18a. The earlier tests of a full disk that were examined fail `.sst` files only. A failed write of a blob file now stops
the node with `storage has failed`. `TestFailedWriteOfABlobFileIsReportedWithoutAPanic` panics without the fix.

## Mistakes in the check

- In the first run, two random bulk files shared lines with earlier ones, and `submit` refused them as documented. The load now answers that with `--new`.
- Pauses of 20 to 90 ms, and a low priority beside a busy process, caused no withdrawal. An execution takes about 1 ms, and probably ended within one time slice.
  Letting the process run for 0.3 ms at a time did cause them.

## Not covered

- A device's volatile cache and torn sectors. A write that reached the loop device survived, so a missing `fdatasync` after direct I/O would pass.
- A restarted host may have fetched the repeated receipt from a peer. Only the offline backup shows its own disk.
- Migrations of over 215 MB, upgrades from earlier releases or through a halt, and changes of hosts by a vote.
- Network delay, clocks, WebAssembly, the TypeScript client, bias of the beacon, and bounds on time.
- Roots were compared and not recomputed, and signatures were checked with the product's `verify` package.
