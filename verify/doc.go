// Package verify checks blocks, rounds, receipts, reads and proofs of non-execution against a
// genesis file. It performs no I/O, reads no clock and does not import CometBFT.
//
// Every proof argument is untrusted and may be nil or malformed. The genesis is trusted, and so is
// any header that more than two thirds of the validators of its height have signed.
// docs/verification.md specifies each check.
package verify
