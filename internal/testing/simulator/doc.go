// Package simulator runs one runtime's compute nodes and the ledger in simulated time, on one
// goroutine. The ledger, the beacon, the round protocol, the engine and all their cryptography are
// the real ones. Consensus, the network, disks, clocks and clients are models. docs/testing.md lists
// the faults and the checks.
//
// A run is a function of its Scenario, so a failing seed replays exactly. Code in this package must
// therefore draw only from the simulation's generator, and must not act in the order of a Go map.
package simulator
