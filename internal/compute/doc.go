// Package compute is the compute node: the I/O around one executor.Machine for each hosted
// runtime. docs/compute-nodes.md describes it.
//
// A node follows the validators, and routes client requests and peer messages to its replicas.
// A replica is one runtime's Machine, state and round log. It has no event loop: the goroutine that
// brings an event locks the replica, records the event and performs the resulting actions. Anything
// slow (signatures, execution, disk, proofs) runs outside that lock.
package compute
