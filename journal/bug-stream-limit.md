# Hosts that shared over 128 runtimes ran out of HTTP/2 streams

A host keeps two streams open to a peer for each shared runtime, on one connection that admitted 256. gRPC queues further streams until their context
ends, which for these is never. With three hosts and 200 runtimes, 150 and 145 goroutines of two hosts waited in `NewStream`. All runtimes happened to
start in that run; in earlier ones with 256 runtimes, 5 and 21 did not.

**Fix.** `MaxConnectionStreams` is `4 * MaxRuntimesPerNode`, and `MaxOperatorStreams` twice that. The memory budgets already charge 32 KiB for a stream,
and are unchanged. `transport.Dial` gives the opening of every stream 15 s, and a host logs at most one refusal a minute for each runtime. With 256 runtimes,
all were ready and no goroutine waited (one run).

**What remains.** The streams still grow with runtimes times peers. With 256 shared runtimes, a fourth node of one operator reaches `MaxOperatorStreams`,
and 32 peers reach `MaxPeerBufferBytes` (both computed). Higher limits cannot fix that; streams that a node's runtimes share can.
[Idle streams now end](round-cost.md#changes) instead.

**Tests.** Both tests of `internal/transport/stream_opening_test.go` waited for their whole minute before the fix.
