# Pacing costly transactions

The target: one member's or account's worst flood at most doubles the others' p99. [limits.md](../docs/limits.md#under-a-flood)
has the method and today's figures. Without a flood the p99 is about 95 ms.

## What an idle machine showed

A busy machine had shown 5 to 25 times the p99, [worst for 1 MiB transactions](budgets.md). That pointed at the wrong
cause. With free cores, the budgets already met the target for floods of messages, also from a seat, and for 1 MiB
transactions. The misses were floods whose rounds take long to execute. A fair share of such a round waits for the running
round and then for all of its own.

| Flood | p99 before, ms | One round a second (one run) | Four rounds a second | The flood's tx/s in those three |
| --- | --- | --- | --- | --- |
| `largest` | 151–159 | 93 | 68–101 | 109, 2, 8 |
| `rows` | 294–377 | 84 | 68–100 | 847, 33, 132 |
| `rewrites` | 355–432 | 84 | 93–107 | 301, 22, 87 |
| `fuel` | 647–723 | 126 | 135–136 | 13, 2, 8 |

These are from the second half of each flood. The first and third versions alternated three times. Four rounds a second
cost the others little more than one, so that is the rate. After 6 s of `rows`, a node's directory held about 1,300 MiB
before and 195 MiB with pacing; for `largest`, 960 and 86. No run was long enough to show pruning or a plateau of memory.

| What must not get slower | Before | With pacing |
| --- | --- | --- |
| `bench/flood.sh rows -rate 0`, tx/s | 1,052, 1,054, 1,119 | 930, 1,095, 1,106 |
| `maren bench --engine wasm --runtimes 1 --application claims --rate 4000 --duration 6s --burst --epoch 1h`, p99 in ms | 110, 113, 134 | 106, 108, 136 |
| The same, CPU µs per transaction | 996–1,000 | 929–992 |

The price: an import of large rows beside any other activity runs at a sixth of its former rate.

## Options

| Option | Verdict |
| --- | --- |
| Only the proposer keeps rounds short | Hosts alert the delayed transactions. In the simulator, that undid the pacing |
| Seats excuse the omission of a paced account | Would also hold against a faulty host, but changes the fairness rule, and seats would disagree at each transition. Not built |
| Hosts refuse an account that is in debt | Fuel is unknown at admission, so one burst buys thousands of full rounds. Not built |
| **Every host derives the debts from finalized outcomes, and raises no alert for a paced account** | Chosen. It needs no message, and does not multiply by the hosts |

Two further rules are needed, and without either the simulator replaces an honest proposer. Seats must not time a paced
account's transactions. And a faulty host can alert the other seats alone, which repeat only eight alerts at a time, so
the proposer must stop pacing while alerts recur.

## Misses

**The first seconds of a fuel flood** had a p99 of 607 ms. The guess was that the client's claim to have waited raised
eight alerts on each host before any outcome existed. With one such alert for each account, four runs gave 150, 379, 625
and 630 ms, so that was not the whole cause. Probably the first full rounds outlast the ordinary alert timeout; this was
not traced. A heavy account is remembered for a minute so that it cannot repeat the start at once. Pulses were not measured.

**Small transactions are not paced**, because a gateway's ordinary load looks the same. At 54,000 a second, each node
used 2.7 of its 4 cores. A profile of all hosts shows signatures at 24%, storing rounds at 10%, the replica's lock at 4%,
and no single cause.

**Fuel just below the threshold** still gives six to eight times the p99, as the costliest transactions did before. A lower
threshold would not close this: an outcome's cost is the largest of its shares, so hosts cannot see fuel below one
transaction's share of the count. The next step is for the proposer to pace by its measured execution time, and for hosts
to raise no alert for any account that is getting several rounds' cost a second.
