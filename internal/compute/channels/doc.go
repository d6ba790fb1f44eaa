// Package channels moves messages between the hosts of two runtimes. docs/messages.md has the rules.
//
// On a host of the source, [Service] proves the rows for a peer as rounds finalize. On a host of the destination,
// [Relay] streams them while the node leads, probes for them while it has a seat, and verifies those of a proposal
// before a vote. The hosts of the source are trusted with nothing: a wrong, old or missing answer only makes the
// Relay ask another.
package channels
