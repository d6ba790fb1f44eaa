// Package sdk is what the author of a runtime imports. An [Application] maps method names to
// typed Go functions, which use [Table] for state and [Event] for events. The same source runs
// natively, under package sdktest, and as a WebAssembly module.
//
// # Types
//
// Arguments, results, stored values and events are JSON. Their Go types are built from bool,
// int64, string, [Scalar], structs, slices and pointers, where nil is null. Each struct field has a
// tag `sdk:"name"` or `sdk:"name,constraint"`:
//
//	id    a string that matches [A-Za-z0-9._-]{1,64}
//	path  a string that matches [A-Za-z0-9._:/-]{1,128}
//	gs1   1 to 64 characters of GS1's set 82: ASCII letters, digits and !"%&'()*+,-./:;<=>?_
//	nat   an integer of at least 0
//	pos   an integer of at least 1
//
// Arguments are decoded strictly: every field exactly once, no other field, every constraint met,
// strings within [MaxTextBytes] and integers within [MaxInt]. Stored values are decoded leniently,
// so that an upgrade can add and remove fields.
//
// # Initialization
//
// Call [NewMethod], [NewTable] and [NewEvent] in package-level declarations. They compile their
// types once and panic on an unsupported one. In WebAssembly, every transaction starts from the
// memory that initialization left, so only tables carry data between transactions.
package sdk
