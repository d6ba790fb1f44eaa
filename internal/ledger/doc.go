// Package ledger is the validators' deterministic state machine: the registry, node statements,
// governance, the beacon, the election and the finalization of rounds. docs/ledger.md and
// docs/beacon.md specify it.
//
// The package performs no I/O and reads no clock. A block's verdict and result depend only on
// the genesis, the state after the previous block, and the block. The state before height 1 is
// empty, and the write log of height 1 installs the genesis rows.
//
// The caller must:
//   - apply every block's write log, in order, and not modify the state otherwise;
//   - reject a block for which ApplyBlock returns an *InvalidBlockError, and stop on any other
//     error, which is a local failure;
//   - pass only committed state to BuildBeaconTransaction;
//   - treat states, transactions and results as immutable.
//
// Ledger and Pool are safe for concurrent use.
package ledger
