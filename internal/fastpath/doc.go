// Package fastpath makes an unmodified CometBFT node commit a block in about three one-way delays.
//
//   - Votes, proposals and transactions go straight to every validator instead of through gossip.
//   - A proposal names its transactions by hash.
//   - A silent proposer is skipped at once instead of after the propose timeout.
//   - A height starts as soon as there is work, and otherwise after a second.
//   - A validator that falls behind streams the missing blocks from one peer.
//
// None of this affects safety, since it only delivers messages and chooses timeouts. CometBFT's own
// gossip stays on, at a low rate, and provides liveness against validators that send selectively.
package fastpath
