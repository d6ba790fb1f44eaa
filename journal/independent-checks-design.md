# Independent check: design

The packages were written in parallel. A model that had written none of them checked how they fit
together. It read the client's and the compute node's part of a transaction's path, and examined the
rest with tools: `go list`, `deadcode`, a search for repeated lines, a list of every identifier's
uses, and a list of every word in the sources.

## One transaction

`client/transaction.go` signs and submits. `compute/submit.go` checks outside the replica's lock and
admits under it. The executor returns actions, which one switch in `compute/replica.go` performs.
`compute/waiters.go` builds the proof, and `verify/receipt.go` checks it. No layer on this path only
forwards calls, so it stayed as it was.

## Findings

| Finding | Change |
| --- | --- |
| The layer table in `docs/architecture.md` omitted 16 packages, and bulk submission imported the load generator | The table is complete, `architecture_test.go` checks the imports against it, and `jsonl` moved out of `load` |
| Thirteen copies of a sleep that ends with a context | `wait.Sleep` |
| Four callers tracked the registry's version to decide when to fetch it | `ledgerclient.RefreshRegistry` |
| Three checks of numeric bounds, of which one refused NaN | `protocol.CheckBounds` |
| Two sanitizers of a node's message, of which one bounded the length | `protocol.SanitizeText` |
| Two lists of a runtime's unconvicted hosts | `Registry.ListActiveHosts` |
| Three functions without a caller, and an exported store option that only tests set | Deleted, and unexported |
| `compute/history.go` had two jobs. Helpers of all commands were in the files of single ones | Split |
| About 30 names that were everyday words or bare nouns, such as `excuseOmissions`, `askHost` and `quorum` | Renamed |

Short comments were compared with the declarations below them. Nearly all add a fact; two were deleted.

## Can the tests fail?

A search found no skipped test. Then each of the 59 conditions that return an error of their own in
`verify`, in `protocol`'s checks of commitments, rounds, transactions, paths and signatures, and in
the ledger's checks of commitments, evidence and statements was disabled in turn. The tests caught 53.
The other six have tests now. One of them is the bound that keeps retired validator keys from dating
a round after their retirement. No other package was tested in this way.

## Left as it is

- `load/model` repeats the applications' rules, because a checker must not share the code that it checks.
- A five-line `must` exists in several packages, and a non-blocking channel send in four.
- Methods of containers keep Go's short names, such as `pool.add`.
- Most fields of `executor.Tuning` never differ from their defaults. The struct keeps the timeouts in one place.

## Second pass

It read the changes from commit 217375c to b4fbdd6, apart from the test tools. A transaction's path has gained three steps
before the pool: the caller's rate (`compute/caller.go`), a cached refusal (`overload.go`) and an admission slot
(`submit.go`). Each decides something, so all stayed. `deadcode` found only test harnesses and the SDK's public API, and a
search for repeated lines found no shared logic among its largest matches. No file has more than 400 lines, apart from generated ones.

| Finding | Change |
| --- | --- |
| Waiting queries were charged by a function of their own, and waiting transactions not at all | One charge for each message |
| Three constants for the size of a header | `protocol.MaxHeaderBytes` |
| HTTP/2 without TLS, which nothing used | Removed |
| `httpapi/errors.go` also read and wrote bodies, `httpapi/relay.go` also admitted callers, `fastpath/catchup.go` held the server's side too, and `executor/execution.go` the estimate of saturation | Split |
| Thirteen names that were everyday words or had no noun, such as `excuseQueuedRound`, `spares` and `GetCached` | Renamed |
