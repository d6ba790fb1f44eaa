// Package execution executes a runtime's rounds.
//
// The effects of a round are a function of the descriptor, the parent state, the parent's time, the
// round's time and the batch, and of nothing else. Whatever a transaction does, including a panic
// or an exceeded limit, becomes its outcome. An error from this package is always a failure of this
// host, after which the caller must not vote.
//
// A batch executes on up to maxPartitions threads, always with the result of executing it in order.
//
// WebAssembly runs in a Guest: a child process of the same binary, which this package's init function
// takes over. The child gets no keys and no environment, and reads state only through its parent.
//
// The caller checks transaction signatures and batch limits, and passes a state that is safe for
// concurrent reads.
package execution
