# Stage times

The worst p99 of one short run is too noisy to judge a change, and a histogram does not say what happened
during an outlier. So each node keeps a timeline, and [`maren node stages`](../docs/latency.md) merges them.

## Choices

Only the chosen design was built and measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where records live | Rings in memory, always on | Trace files behind a switch, which is off when an incident happens. The price is that a killed node loses its records |
| Who reads the clock | The replica, as it performs the round machine's actions | Hooks throughout the machine, which reads no clock |
| Admission times | 16 look-ups in the pool when a round is finalized, on every node | A histogram sample for each transaction. Sampling on the proposer alone would miss the wait in other pools, the longest stage of the takeover below |
| The end of the precommits | The last message that consensus handles before a commit | `FinalizeBlock`, which CometBFT calls only after it has stored the block |
| Handovers and takeovers | Derived from the epoch and seat of consecutive merged rounds | An event on each node, which one that catches up would record late |
| A window's rank | Its slowest transaction | Its p99, which the first and mean admission time of a round cannot give |

Tracking a round takes 0.85 µs, without the pool's sample and the answer's timestamp
(`go test -run NONE -bench TrackRoundStages ./internal/compute`).

## Against the client's view

Two runs of 35 s at 400 tx/s on a default devnet, the second with epochs of 10 s. The machine's 8 cores had a load average
near 50, so the figures test the instrument and say little about the product. They are for `claims`, and both histories were correct.

| Fault | Slowest by `maren load` | By `node stages` | Its explanation |
| --- | --- | --- | --- |
| The proposer is killed | 600 ms | 517 ms | A takeover: 146 ms to the first known admission, 195 of forwarding, 97 to the batch, 19 to the quorum, 58 to the block |
| `validator-2` is paused | 752 ms | 748 ms | 706 ms from commitment to block, in a height that waited 654 ms for proposals, longest for that of `validator-2` |

In the first run, the means of the four stages add up to 108 ms, while the client's median was 146 ms. The timeline
does not see the generator's lag, the signature check before admission, or the receipt's way back and its verification.
