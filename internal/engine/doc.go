// Package engine executes a runtime's rounds.
//
// The effects of a round are a function of the descriptor, the parent state, the parent's time, the
// round's time and the batch, and of nothing else. Whatever a transaction does, including a panic
// or an exceeded limit, becomes its outcome. An error from this package is always a failure of this
// host, after which the caller must not vote.
//
// The caller checks transaction signatures and batch limits.
package engine
