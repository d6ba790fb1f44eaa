# Independent check of the changes since 217375c, and of the upgrade

The reviewer wrote none of the code. Reading it found no wrong result or lost data in parallel execution, the
store's caches, the round log's pending index, signing at the surveyed height or the evidence rule. Blocks hold only
valid transactions, and the new rule accepts all evidence that the old one did, so old chains replay unchanged.

## Faults

| Fault | Fix |
| --- | --- |
| One message held an admission slot for all its signature checks, and callers without a role queued for the same slots | Chunks of 512; only peers and callers with a proved role queue |
| A peer could leave any number of those checks running by reopening its stream | The handler waits for them |
| Votes for any output counted as waiting for the proposer, so quorum − 1 liars could make it resign during a backlog | Only votes for its own result count |
| With faults that follow seats, the simulator's `durability` check never counted a host again after one faulty epoch. It failed for a round on 12 disks, 7 of them honest in that epoch, when 19 of 25 hosts had held a faulty seat | Honesty is per epoch, also in the check of votes |

## A wrong guess

Votes now go only to the proposer, so remembering late voters across an epoch looked like dead code. It changes little in the
reference scenario with epochs of 2 s: p99 is 516 ms with it and 551 ms without for one slow node, and 832 and 825 ms
for five. But the scenario of [seed 9146](simulator.md) failed `progress` with all 8 random seeds without it, and with
none with it. That seed is now a test. Without its other faults, the scenario's mean latency is 26.7 s, against 22.3 s on 217375c.

## Upgrade

A default devnet of 217375c, on a loaded machine, took 50 s of load at about 450 tx/s with a burst, from clients of 217375c.
It was upgraded during the load. Each of the six runs ended with a correct history and no refused or unknown request.
`node.toml` was unchanged, every node returned the earlier receipts, and the upgraded gateway replayed the earlier
idempotency keys. Events were compared in three of the runs, and were equal.

| Longest stall, s | Builtin | WebAssembly |
| --- | --- | --- |
| One node after another | 0.13 | 0.29 |
| All nodes, after SIGTERM | 2.5 | 5.9 |
| All nodes, after SIGKILL | 2.8 | 7.9 |

217375c refuses an upgraded compute node's round log, with `format_version=2, expected 1`.

## Upgrade to the final code

Default devnets of both earlier versions, with two builtin runtimes, were upgraded to 2d2d6c5 on a loaded machine, under 200 tx/s
from the old version's client. Two nodes were killed and the others restarted in turn. While two validators ran each version, a new one
and then an old one was paused for 3 s, so that the quorum needed both versions.

| From | Requests, all finalized and replayed | Longest stall | Convictions and logged errors |
| --- | --- | --- | --- |
| 217375c | 15,733 | 0.70 s | 0 |
| 22baefe | 15,733 | 0.69 s | 0 |
