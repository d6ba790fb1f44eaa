// Package attestation answers the reads of accounts whose roles cover only a part of a runtime's data. A
// Merkle proof would show them neighboring keys, so a quorum of the committee signs each answer instead.
// docs/scoped-reads.md specifies the protocol.
//
// The host that a client asks calls Evaluate, and then a Collector to gather the signatures. A Seat
// evaluates each query again, and trusts nothing that the host has checked. Both reach the node only
// through the Replica and Round interfaces and a Transport function.
package attestation
