// Package mirror copies a runtime's verified stream of changes into SQLite or PostgreSQL. docs/mirror.md has the tables.
//
// Each batch commits together with its cursor, in a transaction that first takes the database's write lock and compares
// the stored cursor with the batch's start. So neither a kill, nor a commit with an unknown outcome, nor a second mirror
// can apply a batch twice or skip one. A snapshot fills a staging table, and reaches "entries" with its last batch.
package mirror
