// Package home defines the directory in which the client commands find their network and keys:
//
//	genesis.json  the network's trust anchor
//	home.key      the secret seed from which every key of the home is derived
//	rounds-v1/    the highest verified round of each runtime
//	headers-v1/   the header hash and the block of that round
//
// Copies of a home derive the same keys, so load generators on several machines share accounts.
package home
