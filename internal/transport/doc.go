// Package transport provides the gRPC links between nodes and clients.
//
// Every link uses TLS 1.3. A certificate is only a self-signed container for an Ed25519 node key:
// a dialer accepts exactly the key in the node's registration, and a server reports the caller's
// key, if it presented one, through GetPeerKey. Authorization is the job of each handler.
package transport
