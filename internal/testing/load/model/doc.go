// Package model is a sequential reference implementation of the four bundled applications, for
// the history checker.
//
// It is a second reading of their specification. It must never import the SDK, the runtimes or
// the engine: shared code would repeat their defects instead of exposing them.
package model
