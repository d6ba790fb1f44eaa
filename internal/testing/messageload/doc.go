// Package messageload bills dispensings from one runtime to another at a fixed rate. It records what both runtimes prove
// to a client, and checks that record against the promises of docs/messages.md.
package messageload
