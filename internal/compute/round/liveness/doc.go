// Package liveness decides who a runtime's proposer is and whose proposals a seat votes for. It
// implements the progress rules of docs/rounds.md, which affect progress and never safety.
//
// Detector is the state machine. It applies the rules on omission, fairness, silence and terms, whose
// timeouts are fixed. SlownessMonitor compares the proposer with the other seats over a long window.
//
// Nothing here performs I/O, reads a clock or is safe for concurrent use. Queries have no side effects.
package liveness
