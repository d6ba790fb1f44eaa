// Package validator runs package ledger under the consensus of package comet, and serves its blocks and
// state with proofs. docs/validators.md describes it.
//
// The archive's write-ahead log is the only log, and the signer syncs it before each vote. The ledger
// state is never ahead of it, and a start replays the blocks that the state lacks.
//
// The methods of comet.Application run on one goroutine at a time. All others read immutable versions
// of the state.
package validator
