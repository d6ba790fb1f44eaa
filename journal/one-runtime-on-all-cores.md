# One runtime on all its cores

## Problem

One `claims` runtime served 36,000 tx/s on eight-core machines, and should serve 75,000. Its proposer used less than half of its cores.
[hot-runtime.md](hot-runtime.md) and [saturated-runtime.md](saturated-runtime.md) have the earlier steps.

## Method

`bench/saturate.sh` signs a trace in advance, keeps 24,000 transactions unanswered and verifies no receipt.
