// Package jsonl streams JSON Lines files in bounded memory.
//
// It accepts a byte order mark, CRLF and blank lines. Line numbers are physical: a blank line
// is skipped but counted.
package jsonl
