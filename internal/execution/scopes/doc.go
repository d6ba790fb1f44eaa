// Package scopes decides which rows and events the roles of an account may read, from the readers that a
// runtime's schema declares. docs/sdk.md defines them.
//
// Every decision is a pure function of the code, the roles and the data, so all seats reach the same one.
// The engine decides protocol.GetEntryMethod with them, so a changed decision needs a new engine version.
// Whatever the schema does not declare is readable by auditor and admin alone. Keys are those that
// applications and clients see, without the byte of the key space.
package scopes
