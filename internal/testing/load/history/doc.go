// Package history reads and writes histories: the JSON Lines files that record what a load run
// sent and verified, one record for each trace line. docs/load.md specifies the format.
package history
