// Package faulttest injects a seeded sequence of faults into a running devnet. docs/testing.md
// describes them.
//
// Faults do not overlap. After each one, every node must become ready again without help, and only
// nodes that lied may be convicted. The caller applies the load and checks its history.
package faulttest
