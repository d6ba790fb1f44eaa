// Package trie holds what the store and its proof verifier must agree on: the hashes of the
// Patricia trie and the node tags of a proof. docs/store.md specifies both.
package trie
