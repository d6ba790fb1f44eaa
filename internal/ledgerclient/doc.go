// Package ledgerclient reads, follows and writes the ledger through validators that it does not
// trust. Everything that it returns is verified against the genesis, and is shared and immutable.
//
// A node prefers the validators of its operator, then those of its region. A validator that fails
// or lies moves to the end of that order. Unless documented otherwise, a method that takes a
// context retries until the context ends, and its error then names the last failure. No method
// needs a correct local clock to make progress.
package ledgerclient
