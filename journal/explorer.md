# One verifier for the TypeScript client and the explorer

All figures are from one 8-core machine that other builds and networks kept at a load average of 17 to 27.
CPU times are more reliable than elapsed times, and both are pessimistic.

## Problem

The explorer verifies receipts in the browser, and building the binary must not need Node.js, so its script
is committed. The repository holds no third-party code, but the client uses protobuf-es and noble.

| Option | Result |
| --- | --- |
| Bundle the client's `verifyReceipt` with its libraries | 309 KB, mostly third-party code |
| Commit package `verify` as WebAssembly | Not built: it would hold the Go runtime and our dependencies |
| Verify on the server | Not built: receipts hold application data, which must not reach it |
| **Pass the verifier its primitives** | 47 KB for the whole page, unminified, all from this repository |

`src/verify` imports only types. It is given SHA-256, Ed25519 and a decoder. The explorer passes WebCrypto and
a small decoder whose field table the bundler derives from the schemas. The receipt vectors run with both sets
of primitives, and the bundler fails if a file from `node_modules` enters the bundle.

The price: WebCrypto is stricter than ZIP-215, so a crafted precommit can make the page reject a valid receipt.
We preferred that to writing curve arithmetic. The client tries WebCrypto first (324 µs of CPU per signature)
and lets noble (2,306 µs) decide only what that rejects, so it is exact.

## Writing the client from the docs

The first version, written from `verification.md`, `api.md` and the schemas, passed all vectors but one. That
failure and a later comparison with the Go client showed what the docs left open. They now state each point.

- Which set verifies a block. We selected it by hash, so retired validators could sign above their change.
  It must be selected by height, and a receipt must use its last set.
- How old a list of hosts may be, how many refusals to believe, and that `NOT_FOUND` needs all hosts.
- The first event cursor, the cursor after an event, and `min_round` for events.
- That an HTTP session suits only transactions.

## The client's speed

`scripts/measure.ts`, Node.js 20, a default devnet and `maren relay`. CPU is that of the client's process.

| Run | Elapsed | CPU per item | Peak memory |
| --- | --- | --- | --- |
| 1 transaction in a new process, with host discovery (3 runs) | 98, 105, 116 ms | 129 to 148 ms | 85 MiB |
| 100,000 transactions (with, then without, the profiler) | 25.4, 31.3 s | 284, 371 µs | 741 MiB |
| The same with a heap limit of 300 MiB | 35.7 s | 429 µs | 323 MiB |
| Scanning those 100,000 rows (3 runs) | 2.0 to 2.2 s | 19 to 26 µs | |
| 40,000 transactions; the proposer and a validator paused, then the next proposer killed | 11.1 s | 400 µs | 389 MiB |

Signing with noble alone would cost 1,025 µs, so accounts sign with WebCrypto. What remains is flat: garbage
collection 18%, concatenating bytes 9%, SHA-256 8%. Each read is its own HTTP request with a newly signed
credential, and events are fetched one round at a time; neither has been optimized.

## The page's speed

The server encodes one snapshot a second for all browsers: 191 KB for 40 runtimes, 600 nodes and five minutes
of rates. With that synthetic snapshot changing every chart, Chromium's main thread spent 39 ms per refresh.
The page rebuilds its view and patches only the differences, so focus and selected text survive. The server's
own ledger reads have not been measured at that size.
