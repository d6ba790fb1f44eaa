# The compute node's concurrency and round log

## A lock instead of an event loop

The round protocol is a single-threaded state machine, so the first plan was one goroutine for each
runtime with a channel of events. That channel would have needed a bound in bytes, since one message
can hold 12 MiB, and every event would have woken a second goroutine. Instead, the goroutine that brings
an event takes the replica's lock and performs the actions. A slow replica then blocks exactly the
streams that feed it, and gRPC's flow control is the bound. Events that are already waiting share one
`Advance`. The event loop was not built, so there is no comparison.

## The round log

Every host stores every round, so the log's cost is paid 25 times.

| Choice | Reason |
| --- | --- |
| Pebble rather than segment files | Checksums, torn tails and atomic batches come with it. The price is two writes of each byte |
| Files end at table boundaries | Each table's keys grow with time, so new files overlap no old ones |
| The ID index is split by 8,192 rounds | Random inserts stay in one small range, and old ranges are dropped whole |
| Pruning by `Excise` | It leaves no tombstones |
| One fsync and state commit per 250 ms | Receipts need neither, because the voters hold the batch |

At 40,000 tx/s, appending took 7% of the compute nodes' CPU and writing the log's WAL 4.5%. Segment
files might save half of that.

## Wrong guesses

- Receipts were first looked up one at a time, each decoding and hashing its whole round. A client that
  changes nodes asks for every receipt of a round, which made that quadratic. Sixteen rounds are cached.
- The node was expected to batch signature checks by itself under load. It did not: with idle cores,
  every request is handled before the next arrives. The client has to pace its writes; see
  [full-scale.md](full-scale.md).
