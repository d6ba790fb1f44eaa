# Independent check: soak

Do memory, goroutines, file descriptors and disk use level off in an hour of load and faults, and are
the last ten minutes as fast as the first?

**Beyond live state they level off, except that a validator's resident memory still rose slowly. p99 was unchanged,
and p50 was 4 to 5 ms higher.**

## The final code

Commit 2d2d6c5 ran two full hours side by side on one 8-core machine; [testing.md](../docs/testing.md#an-hour-of-faults)
has the figures. No answer was wrong and no transaction expired. Every conviction that `fault-test` listed fell into a fault that
made that node lie. An upgrade test shared the machine in minutes 15 and 16.

The second run separates leaks from the growth of state. It repeats 16 pauses and Byzantine behaviours, with
`--rate 60 --runtimes 2 --application kv --committee 2+1 --compute-nodes 4 --epoch 5s --fault-duration 3s`. Its binary was patched to
draw from 500 rows and 100 counters, with memtables of 1 MiB, `cache_mib` and `write_log_retention_mib` of 2, 512 retained blocks,
receipts for 2 minutes and executed IDs for 30 s after their expiry. Every node's heap was profiled every 2 minutes, after a collection.

| Ten minutes from minute | 0 | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- | --- |
| Load average | 12 | 27 | 22 | 20 | 21 | 19 |
| Seed 9: p50, ms | 62 | 79 | 69 | 67 | 74 | 66 |
| Compute node's resident memory, MiB | 184 | 220 | 309 | 268 | 226 | 317 |
| Fixed state: p50, ms | 54 | 69 | 63 | 60 | 62 | 59 |
| Compute node's resident memory, MiB | 103 | 115 | 117 | 119 | 120 | 119 |
| Its live heap at the end of the period, MiB | 23.1 | 26.4 | 27.1 | 27.0 | 26.4 | 25.9 |
| Validator's resident memory, MiB | 104 | 131 | 135 | 139 | 140 | 143 |
| Its live heap at the end of the period, MiB | 29.3 | 29.3 | 32.1 | 29.3 | 33.4 | 29.2 |
| Its state on disk, MiB | 0.8 | 1.3 | 1.6 | 1.9 | 2.2 | 2.6 |

In the second half hour, no allocation site of a compute node grew by more than 1.5 KiB a minute. A validator's fastest was
the pages of its state, at 15 KiB a minute. That state keeps every epoch's transcript by design. The rest of the rise in its resident memory
is not in the live heap, and is unexplained. After the first period p50 has no upward trend, and moves alike in both networks, which suggests
the machine as the cause.

An earlier fixed-state run, near commit 661ba73, also had smaller caches of credentials, signatures and transactions. It was interrupted after 26 minutes and 296
faults, and its history was not checked. From minute 10 on, a compute node's live heap stayed between 17.6 and 18.7 MiB, and a validator's
between 12.7 and 14.0, with the same growth of pages. Its fitted slopes of 26 and 41 KiB a minute left a small leak open. In the second half of the full
hour they are −27 and −10.

## Three hours of an earlier commit

A compute node's memory still grew slowly with its state. Commit 9dce02a ran
three full hours on idle machines: the seed that had failed, a new seed, and a run without restarts.
`docs/testing.md` of commit 22baefe has the figures. No answer was wrong, no transaction expired, and
p50 in the last ten minutes was within 1 ms of the first. Goroutines, file descriptors and the disk use beyond
state levelled off. Two runs of f9907b8 were interrupted after 7 minutes, to include a later change.

Without restarts, a compute node's resident memory in the six ten-minute periods was 754, 780, 801, 822, 845 and
869 MiB, and a validator's 145, 155, 156, 157, 158 and 163. In two compute nodes' heap profiles from minutes 15 to
50, memtables stayed at 240 MiB and pages between 52 and 70. The upper trie grew from 5 or 6 to 11 or 14 MiB,
and the bounded block cache from about 10 to between 26 and 41. Doubled by the garbage collector, those two are of
the size of the growth. An hour does not exclude a small leak beside them.

## The first attempt, on an overloaded machine

These runs shared 8 cores with other work, at a load average of 100 to 225. **A failed:** 4,178
transactions expired, and its last ten minutes were slower than its first.

Each is `maren fault-test --keep` with 4 validators, `receipt_retention = '3m'`, `retained_blocks = 512`,
`cache_mib = 32`, and `write_log_retention_mib` of 8 (A) or 2. In A, a node read these settings at its
first restart. The other binaries had them as defaults. Restarts hide leaks, so B to D have only pauses and
Byzantine behaviours. Every node's `/metrics` and directories were sampled every 30 s.

| Run | Commit | Flags | Faults | Requests | Violations | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| A | 16ded87 | `--seed 9 --duration 60m --rate 300 --fault-interval 8s` | 186 random | 1,352,250 | 0 | 4,178 |
| B | 16ded87 | `--duration 60m --rate 60 --epoch 15s` | 251 | 271,700 | 0 | 0 |
| C | dd3c08d before a rebase | `--duration 39m --rate 10 --runtimes 1 --committee 2+1` | 97 | 29,232 | 0 | 0 |
| D | 2b29b77 before a rebase | As B, for 21 minutes | 87 | 95,892 | 0 | 0 |

### First and last ten minutes

Resources are medians over nodes and samples. Sizes are in MiB.

| | A, first | A, minutes 40–50 | A, last | B, first | B, minutes 40–50 | B, last |
| --- | --- | --- | --- | --- | --- | --- |
| Load average | 122 | 115 | 199 | 134 | 117 | 204 |
| Transaction p50, ms | 130 | 150 | 544 | 83 | 96 | 147 |
| Transaction p99, ms | 12,894 | 21,178 | 92,917 | 350 | 488 | 599 |
| Compute node: resident memory | 151 | 300 | 329 | 138 | 351 | 392 |
| Go heap | 47 | 100 | 130 | 35 | 93 | 109 |
| Goroutines | 256 | 265 | 277 | 274 | 307 | 304 |
| File descriptors | 142 | 161 | 161 | 98 | 124 | 120 |
| Round logs, tables | 49 | 63 | 60 | 0 | 59 | 66 |
| Round logs, preallocated write-ahead logs | 70 | 105 | 88 | 352 | 281 | 281 |
| State on disk | 8 | 47 | 54 | 0 | 8 | 9 |
| Cores used by one node | | | | 0.120 | 0.115 | 0.109 |
| Validator: resident memory | 97 | 113 | 94 | 120 | 163 | 170 |
| Go heap | 28 | 36 | 26 | 43 | 77 | 83 |
| Goroutines | 130 | 131 | 133 | 135 | 140 | 138 |
| File descriptors | 49 | 49 | 49 | 50 | 51 | 51 |
| Archive, tables | 2.8 | 2.2 | 2.3 | 2.2 | 1.7 | 1.9 |

A's p99 includes 32 faults that hit every node at once. B's CPU time did not rise, which suggests that
its latency followed the machine's load.

A compute node's memory was still rising after the hour, with its state. On one node of B, pages took
42 of 60 MiB of live heap, for 167,079 rows with 16 MiB of keys and values. The page cache is bounded at
128 MiB per runtime, which no run reached. Pebble's memtables and block cache are outside the Go heap
and were not measured separately.

### Findings

1. **A quiet runtime pruned nothing.** Pruning stops at the state's durable round, which advanced only
   when a memtable filled. After 17 minutes, B's `kv` had flushed no state and held every round. Now
   the state is flushed once it is a minute behind. Round-log tables stayed at 3.1 to 3.5 MiB in C after
   its first ten minutes, and at 17 MiB in D, where B had 37 at the same age and 66 later.
   Test: `TestRetentionAppliesToRoundsThatNeverFillAMemTable`.
2. **Dead pages filled a validator's page cache.** It proves the state before the latest block, which
   loaded the pages that the commit had just evicted. Those took 13 MiB per validator at the end of B, for
   a state of 1 MiB on disk. Older snapshots now load into a separate cache of 1 MiB, and D ended with 1.1 MiB.
   Test: `TestReadsOfOlderVersionsDoNotFillThePageCache`.
3. **A slow recovery** (see 8). In minute 53 of A, at a load average above 200, every node
   restarted with a torn log. The busiest runtime's hosts served again after 9 to 21 s, but it took
   104 s until all nodes were ready. Transactions of that runtime expired after their 90 s, each with
   a proof of non-execution. The run preceded 2cb6e0f, which fixes a collapse under overload, and the
   first fix above, which shortens the replay at a start.
4. **Harmless warnings.** CometBFT logs `error adding vote` in bursts, at heights that are multiples of four
   apart. The likely cause is late votes for a round whose proposer was skipped. The line is rate-limited.
5. **One network did not recover** (see 9). To repeat the third finding, 16ded87 and 665d727 each ran
   `fault-test --seed 9 --duration 80s --rate 300 --fault torn-log:all --fault-duration 25s --fault-interval 10s`.
   The older commit recovered twice, in about 7 s. On the newer one, no validator had answered the
   client 65 s after the second fault was due to end, and one refused connections. The run was then
   interrupted, and had no `--keep`, so the nodes' logs are lost. Neither a fault of the validator nor
   another local network taking its ports is excluded. The same binary then recovered from 60 of 60 such
   faults, two of them 25 s long.

## On idle machines

The settings are A's, compiled in as defaults, with `--fault-interval 8s`. Each run had an AMD EPYC
virtual machine of 8 cores to itself. F and G repeat 15 pauses and Byzantine behaviours, and restart nothing.

| Run | Commit | cgo | Flags | Faults | Requests | Violations | Refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| E | 217375c | Yes | As A | 273 random | 1,352,250 | 0 | 0 |
| F | 217375c | Yes | `--rate 1000 --epoch 15s`, interrupted after 28 minutes for finding 6 | | | Not checked | |
| G | ebbca30 | No | As F, for 35 minutes | 172 | 2,628,112 | 0 | 0 |

E's p50 was 61 ms in both its first and its last ten minutes, and its slowest recovery took 3.6 s.

### Findings

6. **The page cache ignored `cache_mib`.** Every written page enters it, up to 128 MiB per runtime, and
   the garbage collector doubles that. In F a compute node grew by about 26 MiB a minute, to 960 MiB, and pages
   were 80% of its live heap. Restarts had hidden this in E. The cache is now half of `cache_mib`, which
   leaves the default as it was. G reached 765 MiB in its eighth minute and had 772 in its twentieth.
   That is no like-for-like figure: without cgo, Pebble's memtables and block cache are on the Go heap, where they
   were 257 of 355 live MiB. Test: `TestCacheSettingBoundsTheMemoryOfWrittenPages`.
7. **Frequent crashes made each start slower.** The pruning at a start saw no round time, and the next
   came 15 s later. A node that never lived that long flushed only full memtables. With finding 5's flags for 8 minutes,
   recovery rose from 3.5 to 6.7 s over 12 faults. With the fix it took 2.2 to 4.2 s over 13, without a trend, on
   another, loaded machine. Test: `TestReplayedRoundsBecomeDurableWithoutANewRound`.
8. **A starved `fault-test` reported a healthy network as not recovered.** It polled all ten nodes within
   one second, and began again if that did not suffice. With everything on one core (`taskset`), a compute node's log
   showed it serving 5 to 6 s after a torn log on all nodes, but in two of two runs the poll never succeeded in
   its 2 minutes, and in the first the command then panicked. The timeout of a poll now grows, under the same overall limit,
   and the same run passes with reported recoveries of 34 and 38 s. A's 104 s probably has this cause. A's expired
   transactions were not reproduced: on one core the slowest took 59 s, of which 25 were the outage.
9. **Finding 5 has three possible causes, all fixed.** Its logs are lost, so none is proved.
   - A devnet released its port reservation once its nodes listened, so another devnet on the machine could select
     those ports while all nodes were down. This alone also explains the refused connections. Ephemeral ports
     are no cause, since they lie above a devnet's. The command that creates a network now keeps the
     reservation while it runs; a detached or resumed network still has none.
     Test: `TestOtherDevnetsCannotSelectThePortsOfASupervisedNetworkWhoseNodesAreDown`.
   - A starved client, as in finding 8, which ended with a ledger read that no validator answered in time.
   - The [refusal to sign the surveyed height](validator-signing.md#the-surveyed-height-can-need-votes-again).
     It needs a second failure after the survey, which that run did not inject.
10. **The probe exempted too much.** A node that had once been made to answer reads wrongly was exempt for the
    whole run: five of six in E. The exemption now ends with the fault, as it did in the runs of 9dce02a.

## A week of receipts

An hour of receipts and events did not cover a consumer that is down for a weekend. The default is now 7
days, within 64 GiB per runtime. That size lasts three days at 265 KB of outcomes and proofs per second. A `node.toml`
that sets only the duration gets no size limit, since it would otherwise lose data at an upgrade.

A lookup of an unknown ID seeks once per 8,192 rounds. In a synthetic round log, on a loaded machine:

| Rounds | MiB | Files | Lookup of an unknown ID, ms | One pruning, ms |
| --- | --- | --- | --- | --- |
| 90,000 | 112 | 64 | 0.3 | 3 |
| 1,000,000 | 1,295 | 806 | 1.5 | 6 |
| 4,000,000 | 5,199 | 3,673 | 8.9 | 15 |

A log of 64 GiB was not measured, nor the time that a new node needs to fetch one in the background.

## Evidence after a reinstatement

A reinstatement exempted the next 32 rounds, because a runtime that convictions have stopped finalizes
its old rounds only afterwards. Exempting by round time fails, since a proposer may hold that time
back, and storing more would change the replay of old blocks. Now the ledger exempts only finalized
rounds, and honest members withhold the votes that they received earlier. A Byzantine member can
still submit such a vote, which is provably wrong, and governance must then reinstate once more.

## Two reviewed test changes

| Commit | Verdict |
| --- | --- |
| c909e74 | Justified: the test has no gossip, so a paused process hung it. But nothing tested the real timeout afterwards. `TestProposalWaitsOneSecondForItsTransactions` does, in virtual time |
| 37ba4b5 | It lost the assertion that exactly the negative indexes are refused, which is restored. Before and after, a vote for a height that had not begun stayed in the backlog of an unregistered sender; the sender is now a validator |
