// Package ledgertest builds ledgers for tests and the simulator. A Network is a genesis with all
// its secret keys, and signs anything in the name of any node. A Runner applies blocks in memory.
// Equal configurations give equal keys, dealings and states.
package ledgertest
