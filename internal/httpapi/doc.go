// Package httpapi serves the nodes' protobuf API over HTTP, and holds the error format and the server
// settings that the relay and the gateway share. docs/api.md specifies it.
//
// Browsers and most HTTP libraries cannot pin a node's Ed25519 TLS key. The relay does that for them.
// It holds no key, verifies no answer and connects only to registered nodes.
package httpapi
