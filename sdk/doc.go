// Package sdk is what the author of a runtime imports. An [Application] maps method names to
// typed Go functions, which use [Table] for state and [Event] for events. The same source runs
// natively, under package sdktest, and as a WebAssembly module.
//
// # Types
//
// Arguments, results, stored values and events are JSON. Their Go types are built from bool,
// int64, string, [Scalar], structs, slices and pointers, where nil is null. []byte and [N]byte are base64
// strings. Each struct field has a tag `sdk:"name"` or `sdk:"name,constraint"`:
//
//	id    a string that matches [A-Za-z0-9._-]{1,64}
//	path  a string that matches [A-Za-z0-9._:/-]{1,128}
//	gs1   1 to 64 characters of GS1's set 82: ASCII letters, digits and !"%&'()*+,-./:;<=>?_
//	nat   an integer from 0 to [MaxInt]
//	pos   an integer from 1 to [MaxInt]
//	int64 any int64, also in an argument
//
// Arguments are decoded strictly: every field exactly once, no other field, every constraint met,
// strings within [MaxTextBytes] and other integers within [MaxInt]. A result, event or stored value that
// violates a constraint, or has a string that is not UTF-8, fails its transaction with [ErrTrap].
//
// # Upgrades and readers
//
// A module embeds its tables and events as its schema. A missing stored field is read as zero, and an
// unknown one survives a write. To rename a field or change its type, use [Migrate]. Only the roles auditor
// and admin read a table or event, unless it has the option [ReadableBy].
//
// # Other runtimes
//
// [Call.Send] calls a method of a peer once the transaction is finalized, and a method from [NewReplyHandler] takes the
// result. docs/messages.md has the rules.
//
// # Initialization
//
// Call [NewMethod], [NewTable], [NewEvent] and [NewCall] in package-level declarations. They compile their
// types once and panic on an unsupported one. In WebAssembly, every transaction starts from the
// memory that initialization left, so only tables carry data between transactions.
package sdk
