// Package explorer serves a web page that shows the public state of a network. docs/explorer.md
// describes it.
//
// It reads only the ledger, with proofs, and holds no key, so it cannot obtain application data. It
// reads once per refreshInterval however many browsers are open, and serves them the same bytes.
//
// static/explorer.js is generated from clients/typescript/explorer by "make generate". It is
// committed, so that building the binary needs no Node.js.
package explorer
