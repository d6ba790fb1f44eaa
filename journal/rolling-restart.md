# Rolling restarts

## Problem

Restarting every node under load must keep each runtime's p99 within 1 s. The protocols tolerate a
node that just exits, but they find out through timeouts: about 0.6 s for a runtime's proposer, 600 ms
for a block proposer, and 400 ms for a commitment that a stopping validator dropped. These can add up.

All figures are the worst runtime's p99 in ms, from three alternating runs on the default devnet:
300 tx/s for 13 to 14 s, 5 s epochs, each node restarted once the previous one was ready. The 8-core
machine was heavily loaded by other work (load average 40 to 160), and in the slowest runs the last
restarts came after the load had ended. Every history was checked.

## Compute nodes

| Shutdown | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Exit without notice (SIGKILL) | 560 | 859 | 751 |
| Announce the departure (chosen) | 221 | 191 | 412 |

The announcement is one empty message. It adds no protocol: receivers take the existing takeover and
backup paths without waiting for the timers, and a node can say it only of itself. Rejected on paper:

- **The proposer names a successor.** That needs a second rule for who may propose, and lets a faulty
  proposer choose an accomplice.
- **Withdraw readiness and wait for the next election.** Production epochs last a day.

## Validators

| Shutdown | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Exit without notice | 1,020 | 1,950 | 1,070 |
| Peers skip a proposer whose stream has ended | 628 | 872 | 967 |
| The same, and feeds end 500 ms before the exit (chosen) | 193 | 678 | 513 |

The first change needs no message, so it also covers a crashed process. The second makes compute nodes
choose another validator while the old one still relays what they sent.

## All ten nodes

With both changes, and every restart within the load (one run each, load average about 100): 216 ms at
1,000 tx/s for 35 s, and 246 ms at 2,000 tx/s for 45 s with each node down for an extra second.

## Wrong guesses

- The runtime's proposer was expected to be the main cost. Only validator restarts exceeded 1 s.
- `devnet up` first tested a resumed runtime with a transaction that changed nothing. It still took a
  position in a round, and the checker rejected the history of a load that ran across the restart. The
  test is now a read.
