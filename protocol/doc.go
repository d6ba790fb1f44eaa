// Package protocol defines what every participant must compute identically: hashes,
// signatures, limits, state keys and the validity of signed messages. It performs no I/O.
//
// Every hash is SHA-256(tag || data), where tag is SHA-256("maren/v1/" || domain || 0x00 ||
// chain ID). Every signature is an Ed25519 signature on such a hash, verified under ZIP-215.
package protocol
