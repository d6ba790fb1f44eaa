// Package validator runs package ledger under CometBFT, and serves its blocks and state with proofs.
// docs/validators.md describes it.
//
// The archive's write-ahead log is the only log, and the signer syncs it before each vote. The ledger
// state is never ahead of it, and CometBFT replays the blocks that the state lacks at startup.
//
// The ABCI methods run on one goroutine at a time. All others read immutable versions of the state.
package validator
