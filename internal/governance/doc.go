// Package governance is the members' side of founding and governing a network. Package ledger
// holds the rules, and docs/governance.md is the guide.
//
// Signing needs no network and publishing needs no key, so an operator key can stay offline. A
// function that publishes returns nil only after it has read the effect, with a proof, from the
// ledger. Repeating it is harmless.
package governance
