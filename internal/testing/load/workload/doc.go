// Package workload generates traces. The same Options give the same bytes, and memory does not
// grow with the duration or the preloaded state.
//
// Transactions belong to life cycles, such as a claim's submission, adjudication and
// settlement. An open-loop run cannot wait for a receipt, so a life cycle's stages are
// scheduled StageDelay apart. If the network is slower than that, later stages may fail with
// an application error, which is still a correct answer.
//
// The first life cycles of each runtime call every method and cause every error code, so even a
// short trace covers them. They recur at a low frequency.
package workload
