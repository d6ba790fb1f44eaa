// Package client submits transactions to a maren network and reads its state. It trusts only the
// genesis file: every result is verified against the validators' signatures before it is returned.
//
// A Client is safe for concurrent use, and is meant to be shared: call it from one goroutine per
// request, and it batches the requests onto one stream per node. It routes around nodes that are
// dead, slow, stale or lying. Each method retries until its context ends, so give the context a
// deadline; the error then names the last failure. docs/client.md has examples.
package client
