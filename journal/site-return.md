# A site's return, and the cores that remain

## Problem

In the peak run, a site returns after 20 s. Its validators ingested about 20 blocks a second, so they needed 6 to 11 s to vote again. Meanwhile the ninth
slowest of the other 75 set the pace, and heights took 300 to 600 ms. Its hosts saturated their machines for 8 s.
The reference run also takes 106 cores, where 85 are required. **That target is still missed, and nothing here has run at full size.**

Catch-up was already one stream from one source. The guess that every peer's gossip carries it was wrong: gossip took 3% of the live validators' 20 s.

## Changes

| Cause | Change | Gain by itself |
| --- | --- | --- |
| CometBFT verifies a fetched block's commit in a batch, and then each signature again for its vote set | One batch with the key tables, whose verdicts both steps reuse | `BenchmarkVerifyFetchedBlock`, 100 validators: 0.5 ms instead of 3.3 |
| A region without live members had no hubs, so each live validator sent every vote and commitment to all 25 | Two silent members with open streams are its hubs, while the others are a quorum | 2 copies instead of 25, by design. A returning validator gets batches instead of about 190 single messages a block. In the simulated cluster it catches up in 140 ms instead of 120 |
| Each host reported its block to 100 validators at once. Handshakes took 6% of the profiles on both sides | Eight at a time, until two thirds have answered. After eight acknowledgements of a replaced block, one at a time | About 20 of them in the first 5 s instead of 100, by design. Not measured |
| Hosts asked their own region, waited 200 ms, and then asked the same few live members | A host that is over 16 rounds and 3 s behind first asks a non-primary of another region | `simulate cut --case other --duration 15s --trace`: 21 requests to 6 hosts instead of 42, and the last 0.4 s earlier. Clients' stalls are unchanged |

A report is a safety net, so its first attempt is not delayed. If two thirds of the validators are honest and reachable, eight random ones miss all of them once in 6,000 attempts.
A host that reaches only one of 100 now needs up to 13 attempts to find it, instead of one. A host that finds a second chain still tells all at once.

## Real processes

All ran on four cores of a machine with load averages of 50 to 130, alternately. Counts are therefore more reliable than times.

`bench/consensus --validators 24 --runtimes 16 --round-interval 100ms --cut 12s` stops six validators with SIGSTOP. These are the medians and ranges of nine runs of each
version, from `/proc`. They include the first two changes. The bytes include files in tmpfs.

| | Before | After |
| --- | --- | --- |
| Missed heights | 150, 63–186 | 166, 104–198 |
| Until the last has caught up, s | 3.9, 2.7–6.1 | 2.9, 2.2–3.8 |
| A live validator's write calls for a block, during the cut | 48, 44–67 | 39, 36–46 |
| The same after the return | 57, 53–67 | 48, 46–50 |
| Its KB for a block after the return | 172, 134–214 | 141, 131–183 |
| Its CPU time for such a block, ms | 13.0, 11.2–17.3 | 12.7, 11.1–14.2: no gain shown |
| Failed rounds of all runs | 16 | 22 |

The last four runs recorded when rounds failed: all eleven failed during the cut, and none after the return. In the simulated cluster, 32 validators had equal numbers with and without the new hubs.

For the hosts, 25 of one runtime ran at 600 tx/s, and one site was stopped for 14 s. Only the choice of the source differs. Each cell has three runs, for the first 3 s after the return. All histories were correct.

| | Before | After |
| --- | --- | --- |
| Written by the busiest live host, MB. It was 9 to 13 before the return | 29.3, 24.9, 16.2 | 10.0, 11.2, 10.5 |
| By all live hosts | 82, 91, 95 | 99, 90, 89 |
| Their CPU time, s | 4.9, 5.5, 5.1 | 5.6, 5.0, 4.3 |
| Until the last has the missed rounds, s | 1.6, 2.4, 1.9 | 2.1, 1.8, 1.1 |

So the load is spread, and no smaller. At full size, the additional 25 MB/s of each live machine for 8 s roughly equal the missed rounds and the site's live share, by computation.

## The cores of the reference run

The profiles of 9 validators and 72 compute nodes are flat. One percent is 0.35 cores on the validators, and 0.7 on the compute nodes.

| Item | Share, % | Result |
| --- | --- | --- |
| Decoding pushed batches | 2.4 of validators | **Decoded without reflection:** 47 allocations instead of 119, and 7.5 µs instead of 16.6 in the best of three noisy runs |
| Computing the preferred interval at each announcement | 0.4 of validators | **Twice a second at most,** instead of twenty times. Not measured again |
| The key tables' LRU order | 1.3 and 0.7 | `Peek` instead of `Get` stayed within the noise of `BenchmarkColdTables`. Not kept |
| Garbage collection | 7 of validators | Not tried again: [a larger heap](go-runtime.md) spent its gain on page faults. In `bench/consensus`, over 40% of the live heap was pages of the latest 256 states |
| The scheduler and its wake-ups | 8 and 11 | Not tried again: [one P](go-runtime.md) lengthened the tail |
| The feed | 7.8 of compute nodes | Half is one check of each block's precommits. Lazy hosts already take groups |
| Storing the highest block | 1.7 of compute nodes | Not paced for hosts that answer nobody: after a crash they would hold rounds above their stored block |
| Polling the fault switch's file | 1 of compute nodes | Only a binary with `-tags faults` has it |

The two changes save about half a core, by estimate. The missing 21 cores are not in any single function. Most costs are proportional to the 13 blocks and 500 rounds a second,
so longer intervals would save them, at a cost in latency.

## Not done

- **TLS resumption.** Go's TLS 1.3 repeats the hybrid key exchange, which is half of a server's handshake, so it would save at most the other half.
- **Slower gossip polls** for a peer whose height is committed. They took 1.5% of the profile, but a poll that has nothing to send cannot be told from one that has.
- **Withholding stale commitments.** A validator refuses them before it verifies a signature.
- **One copy of the missed rounds for a whole site,** which its hosts would pass on.
- **Alerts of a returning host** are unchanged. Until its feed resumes, it cannot know that it is behind.
