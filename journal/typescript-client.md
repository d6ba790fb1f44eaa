# Making the TypeScript client agree with the Go client

## Problem

Each of the four interfaces had its own tests, with ASCII keys and small integers. The
TypeScript client passed all verification vectors and still returned 9007199515875288 for 9007199515875289, replaced the
bytes of hashed keys, stopped a prefix read at 1,000 rows without a sign, and signed a reused `args` object with whatever
it held when a slot came free. The vectors covered proofs, and nothing covered what a user gets back.

## One set of cases

The cases are JSON, and a small driver for each interface maps a request to that interface and its errors to common
names. A step ends for all interfaces before the next begins, so one halt of the validators serves all five runs. The
test runtime uses the ABI directly, because the SDK's types would have narrowed the values.

The first full run found a fault of the new API that no unit test had: an entry carried its stored bytes as a
`Uint8Array` whenever they differed from the re-encoded value, so printing a page as JSON threw for a string with an
escaped `<`. The field is now the stored text.

Lying nodes and skewed clocks are not in these cases, since only the TypeScript client's transport can be intercepted
from a test. Each client has its own tests for them.

## Numbers

| Option | Result |
| --- | --- |
| `JSON.parse` with the reviver's source text | Node.js 20 lacks it |
| A library for lossless JSON | The explorer's committed script shares this code, and holds no third-party code |
| Every integer a `bigint` | Breaks the arithmetic of every existing program |
| **A `number` where that is exact, otherwise a `bigint` or the literal** | Programs that were right stay right. Text without a long number still goes through `JSON.parse` |

In the other direction, `2 ** 60` prints as 1152921504606847000, which is not even that double's value, so such an
argument is refused.

## Receipt files

The client decoded files with protobuf-es and the explorer with its own decoder. Both took the last of two `outcome`
members, and they disagreed about base64 padding. We could have patched both, but a third difference would have followed.
They now share one decoder that follows Go's `protojson`, and one list of edited files runs through all verifiers.

## The second host of a scan

The failover test retried twice "on a loaded machine". That hid two faults. The search for a second host gave up after
1 s. And the first host was merely ranked last in that search, so a hedge could reach it and win, which left one holder.
The search now excludes it and lasts 5 s. The test delays the second host by 1.2 s, fails each holder in turn, and has no
retry. The earlier client fails it.

## Proxies

40 concurrent calls of 60 KB through nginx with only `proxy_pass`, on a busy machine, two runs each:

| Body limit | Succeeded before | Succeeded now | Answers with status 413 now |
| --- | --- | --- | --- |
| 1 MiB, the default | 40, 21 | 40, 40 | 0, 0 |
| 200 KiB | 5, 3 | 40, 40 | 17, 17 |

The 40 of the first run is luck: how many calls share a batch depends on timing. Splitting on status 413 alone would not
help a web page, because a proxy's error has no CORS headers and so reaches the script as a network failure. Batches
therefore start below 1 MiB.

## Sequences

If a transaction provably expires, its successors can never execute, so the client abandons them at once and signs the
rest again. A transaction that is signed again names no predecessor. That is safe only if every earlier call has an
outcome, so after an unknown outcome nothing is signed again.
