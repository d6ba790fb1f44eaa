// Package configfile reads and writes the small files that configure a node or a client.
//
// Readers accept a byte order mark and CRLF line endings, and reject unknown settings. Writers
// are atomic and durable: after a crash a file has either its old or its new content.
package configfile
