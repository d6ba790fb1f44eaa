// Package relay serves the nodes' protobuf API over HTTP. docs/api.md specifies it.
//
// Browsers and most HTTP libraries cannot pin a node's Ed25519 TLS key. The relay does that for them.
// It holds no key, verifies no answer and connects only to registered nodes.
package relay
