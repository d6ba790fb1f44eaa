# Many runtimes

## Problem

A runtime with a few transactions for each block makes a round for each block. 160 of them ask for about 2,000 rounds a second, where 40 make 500
and take 65 cores. [A round's cost](round-cost.md) has a flat profile, so no saving makes up for a factor of four. The rate of rounds has to fall instead.

## The round interval

One machine ran `maren bench --runtimes 8 --compute-nodes 25 --committee 9+6 --rate 300` on four cores. Before the change, that collapsed: late votes called
backups and reserve seats, a round cost 245 ms instead of about 60, and the worst p99 was 12 s. With it, the worst p99 was 294 and 343 ms in two runs.
