// Package trace reads and writes traces: the JSON Lines files that list the requests of a load
// run. docs/load.md specifies the format.
//
// The args of a transaction are opaque here. They keep their bytes, including duplicate names
// and the spelling of numbers, because traces test how runtimes treat invalid args. The only
// transformation is ExpandArgs.
package trace
