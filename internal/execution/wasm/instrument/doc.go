// Package instrument rewrites an untrusted WebAssembly module so that any conforming engine runs
// it deterministically and within limits. docs/abi.md specifies what the guest observes.
//
// The rewritten module counts fuel and stack use in exported globals and traps when either is
// negative, canonicalizes NaNs, and marks the memory that it writes in a dirty map. The map lies at
// the start of the real memory, and GuestBase is added to every guest address without wrapping, so
// the guest cannot reach it.
//
// The package rejects every construct that it does not understand, but does not check types: the
// engine must validate the result. Each inserted sequence preserves the operand types.
//
// Every cost in this package is part of the protocol, because it decides outcomes.
package instrument
