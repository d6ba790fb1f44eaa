// Package replica connects the parts of one runtime on a compute node:
//
//   - round.Machine decides, and driver holds its lock and its timer;
//   - pipeline seals, verifies, executes and replays rounds;
//   - state makes finalized rounds durable, and holds those that clients may read;
//   - api answers clients;
//   - follower brings the validators' blocks, and fetches what the node lacks;
//   - peers sends to the other hosts, and peerservice receives from them;
//   - channels exchanges messages with other runtimes;
//   - engines loads the runtime's code.
//
// No part knows the Replica or the node. Each declares what it needs, and its Close waits for its goroutines.
//
// The driver hands each action to its part under the lock, so a part only queues the work. The Machine itself hashes
// headers, and signs the node's proposal and vote. These steps under the lock grow with a round:
//   - updating the pool, and reading the IDs of outcomes that no job has summarized;
//   - decoding a write log, if a pooled transaction names a predecessor that the pool lacks;
//   - checking the signatures of a message that arrived before its committee was elected, within the sender's budget.
package replica
