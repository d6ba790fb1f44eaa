// Package broadcast carries encoded consensus messages and ledger transactions between validators, so
// that a block commits in about three one-way delays. docs/validators.md describes it.
//
//   - Votes, proposals and transactions are pushed, through two hubs in each large region.
//   - A proposal names its transactions by hash.
//   - A validator that falls behind streams the missing blocks from one peer.
//
// It verifies no message and may lose any. Package comet decodes and checks them, and falls back on
// CometBFT's gossip against selective senders and faulty hubs.
package broadcast
