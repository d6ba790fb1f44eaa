// Package devnet generates test networks and runs each of their nodes as a process.
// docs/devnet.md describes the layout and the files.
//
// Nodes always run in their own sessions, and are found through the locks that they hold, so any
// process can control a network that another one started. A Supervisor ties the network's
// lifetime to one process.
//
// The package starts nodes and the watchdog by executing the current binary, which must be maren.
package devnet
