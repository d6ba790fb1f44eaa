// Package roundlog stores one runtime's recent history on a compute node: the batches that the
// node voted for, and the proofs, outcomes and write logs of finalized rounds.
//
// It is also the write-ahead log of the runtime's state. The caller must Sync before it commits a
// round to the state, and must not prune at or above the state's durable round.
package roundlog
