// Package explorer serves a web page that shows the public state of a network. docs/explorer.md
// describes it.
//
// It reads the ledger, with proofs, and probes every node. It holds no key, so it cannot obtain
// application data. Its requests do not depend on the number of browsers, which all get the same bytes.
//
// static/explorer.js is generated from clients/typescript/explorer by "make generate". It is
// committed, so that building the binary needs no Node.js.
package explorer
