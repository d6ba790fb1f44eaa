// Package broadcast makes an unmodified CometBFT node commit a block in about three one-way delays.
// docs/validators.md describes it.
//
//   - Votes, proposals and transactions are pushed, through two hubs in each large region.
//   - A proposal names its transactions by hash.
//   - A silent proposer is skipped at once instead of after the propose timeout.
//   - A height starts as soon as there is work, and otherwise after a second.
//   - A validator that falls behind streams the missing blocks from one peer.
//
// None of this affects safety, since it only delivers messages and chooses timeouts. A validator whose
// height is overdue asks for CometBFT's gossip, which provides liveness against selective senders.
package broadcast
