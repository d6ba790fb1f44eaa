// Package store is the authenticated ordered key-value store of validators and compute nodes.
// docs/store.md specifies its root hash, proofs and disk format.
//
// # Contract
//
// A Version is one immutable state. Version.Apply derives a child in memory, so uncommitted
// versions form a tree of forks. Store.Commit writes one path of that tree to Pebble as one
// atomic batch. A version stays readable for as long as it is referenced, whatever is committed
// or released meanwhile.
//
// The caller must:
//
//   - release every version that AcquireLatest, Apply or Retain returned;
//   - bound the number of uncommitted versions, because each holds its writes in memory;
//   - keep its own log of the versions above GetDurableNumber and replay it after a crash,
//     because the store has no write-ahead log;
//   - modify neither a write log after Apply nor the keys and values that a read returned.
//
// # Structure
//
// The trie has two tiers. A page is a subtree of a few dozen rows. It is rebuilt on demand from
// adjacent Pebble records and checked against its hash. The branches above the pages are always
// in memory, in a copy-on-write arena.
//
// Pages and values are addressed by hash. An uncommitted version pins the ones that it creates in
// tables that all versions share; anything not pinned is in the version's Pebble snapshot. A read
// is therefore one walk down the version's own trie, however many uncommitted ancestors it has.
package store
