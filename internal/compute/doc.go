// Package compute is the compute node: the I/O around one round.Machine for each hosted
// runtime. docs/compute-nodes.md describes it.
//
// A node follows the validators, and routes client requests and peer messages to its replicas.
// A replica is one runtime's Machine, state and round log. It has no event loop: the goroutine that
// brings an event locks the replica, records the event and performs the resulting actions.
//
// Execution, proofs, disk access, and the hashes and signatures of what others send run outside that
// lock. These costly steps run under it:
//   - for each round: encoding and hashing the node's own batch, decoding the outcomes, scanning the
//     pool, and decoding the write log if a pooled transaction names an unpooled predecessor;
//   - the signatures of votes and of deferred messages, within the sender's budget;
//   - the lookups of at most maxChunkSubmissions transactions, if a new round has outdated them twice;
//   - the wait for a full queue of rounds on a slow disk.
//
// Every request is charged to an accountBudget or its address, and every message to an operatorBudget.
package compute
