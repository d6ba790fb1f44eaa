// Package validator runs package ledger under CometBFT, and serves its blocks and state with proofs.
// docs/validators.md describes it.
//
// CometBFT's block store is the only log. The ledger state and the archive's indexes are written
// without fsync, and CometBFT replays the blocks that they lack at startup.
//
// The ABCI methods run on one goroutine at a time. All others read immutable versions of the state.
package validator
