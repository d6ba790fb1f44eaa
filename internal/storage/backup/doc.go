// Package backup writes one finalized round of a runtime to a stream, and restores it into a node
// directory. The stream holds the round's proof and the chunks of checkpoint sync, so it verifies
// offline from the genesis. docs/backup.md describes its use and format.
//
// Import writes an initial state in the same format, from rows or from a backup. See docs/import.md.
package backup
