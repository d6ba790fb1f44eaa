// Package mocknet is a test double of a network, for tests of verifiers and clients.
//
// A Chain produces genuine proofs without consensus: CometBFT's own types hash and sign its blocks,
// and the real engine and store execute its rounds. A Network serves a Chain over gRPC on loopback,
// and lets a test make each node slow, silent or lying. Failures of the double itself panic.
package mocknet
